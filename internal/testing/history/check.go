package history

import (
	"fmt"
	"slices"

	"github.com/milvale/sidelog/api"
)

// checker returns the first violation of its property in a group.
type checker struct {
	property string
	check    func(*Group) error
}

var checkers = []checker{
	{"acknowledged records are unaltered", checkAcknowledged},
	{"the log holds only sent records", checkSent},
	{"refused appends are absent", checkRefused},
	{"batches are atomic", checkBatches},
	{"no duplicates", checkDuplicates},
	{"pipelined appends keep their order", checkOrder},
	{"reads match the final log", checkReads},
	{"replicas are equal", checkReplicas},
	{"size equals recount", checkSizes},
	{"errors are plausible", checkErrorCodes},
	{"linearizability", checkLinearizability},
}

// Check returns one error for each property that the group's history violates.
func (g *Group) Check() []error { return g.runCheckers(checkers) }

func (g *Group) runCheckers(checkers []checker) (violations []error) {
	for _, checker := range checkers {
		if err := checker.check(g); err != nil {
			violations = append(violations, fmt.Errorf("group %s violates %q: %w", g.Name, checker.property, err))
		}
	}
	return violations
}

// hasContents reports whether the final log holds contents from offset on.
func (g *Group) hasContents(offset uint64, contents []Content) bool {
	end := offset + uint64(len(contents))
	return end <= uint64(len(g.Log)) &&
		slices.EqualFunc(g.Log[offset:end], contents, func(record Record, content Content) bool { return record.Content == content })
}

func checkAcknowledged(g *Group) error {
	for _, operation := range g.Operations {
		if operation.Kind == KindAppend && operation.Outcome == OutcomeOK && !g.hasContents(operation.Offset, operation.Sent) {
			return fmt.Errorf("append %d was acknowledged at offset %d after %v, and the final log of %d records lacks it there",
				operation.AppendID, operation.Offset, operation.ReturnTime, len(g.Log))
		}
	}
	return nil
}

func checkSent(g *Group) error {
	sent := g.indexSent()
	for offset, record := range g.Log {
		if record.Offset != uint64(offset) || !slices.Contains(sent[record.AppendID], record.Content) {
			return fmt.Errorf("offset %d holds %+v, which no client sent", offset, record)
		}
	}
	return nil
}

func checkRefused(g *Group) error {
	mayBeApplied := make(map[uint64]bool)
	for _, operation := range g.Operations {
		if operation.Kind == KindAppend && operation.Outcome != OutcomeRefused {
			mayBeApplied[operation.AppendID] = true
		}
	}
	offsets := g.indexAppends()
	for _, operation := range g.Operations {
		if offset, isPresent := offsets[operation.AppendID]; operation.Kind == KindAppend && isPresent && !mayBeApplied[operation.AppendID] {
			return fmt.Errorf("append %d is at offset %d, but was refused after %v: %s", operation.AppendID, offset, operation.ReturnTime, operation.Message)
		}
	}
	return nil
}

func checkBatches(g *Group) error {
	sent, offsets := g.indexSent(), g.indexAppends()
	for _, record := range g.Log {
		contents, offset := sent[record.AppendID], offsets[record.AppendID]
		if record.Offset == offset && !g.hasContents(offset, contents) {
			return fmt.Errorf("the %d records of append %d are not consecutive from offset %d", len(contents), record.AppendID, offset)
		}
		if record.BatchEnd && int(record.BatchIndex) < len(contents)-1 {
			return fmt.Errorf("offset %d ends a batch, but is record %d of %d", record.Offset, record.BatchIndex, len(contents))
		}
	}
	return nil
}

func checkDuplicates(g *Group) error {
	offsets := make(map[Content]uint64, len(g.Log))
	for _, record := range g.Log {
		if offset, isPresent := offsets[record.Content]; isPresent {
			return fmt.Errorf("append %d is at offsets %d and %d", record.AppendID, offset, record.Offset)
		}
		offsets[record.Content] = record.Offset
	}
	return nil
}

func checkOrder(g *Group) error {
	offsets := g.indexAppends()
	for _, operation := range g.Operations {
		offset, isPresent := offsets[operation.AppendID]
		if previous := offsets[operation.PreviousID]; operation.Kind == KindAppend && isPresent && previous > offset {
			return fmt.Errorf("append %d is at offset %d, before its predecessor %d at offset %d", operation.AppendID, offset, operation.PreviousID, previous)
		}
	}
	return nil
}

// checkReads covers leader reads, follower reads, payload reads and tails: none
// skips an offset or returns a record that is uncommitted or later overwritten.
func checkReads(g *Group) error {
	for _, operation := range g.Operations {
		if operation.Outcome != OutcomeOK {
			continue
		}
		if operation.NextOffset < operation.MinOffset || operation.NextOffset > uint64(len(g.Log)) {
			return fmt.Errorf("%s after %v has next offset %d, expected %d to %d", operation.Kind, operation.ReturnTime, operation.NextOffset, operation.MinOffset, len(g.Log))
		}
		isPage := operation.Kind == KindLeaderRead || operation.Kind == KindFollowerRead
		if isPage && len(operation.Records) == 0 && operation.Offset < operation.NextOffset {
			return fmt.Errorf("%s after %v returned no records from offset %d, below next offset %d", operation.Kind, operation.ReturnTime, operation.Offset, operation.NextOffset)
		}
		for index, record := range operation.Records {
			if offset := operation.Offset + uint64(index); offset >= uint64(len(g.Log)) || record != g.Log[offset] {
				return fmt.Errorf("%s after %v returned %+v, which is not at offset %d of the final log", operation.Kind, operation.ReturnTime, record, offset)
			}
		}
	}
	return nil
}

func checkReplicas(g *Group) error {
	if len(g.Replicas) < 3 || g.FirstOffset > uint64(len(g.Log)) {
		return fmt.Errorf("%d replicas were read, with first offset %d and next offset %d", len(g.Replicas), g.FirstOffset, len(g.Log))
	}
	for _, replica := range g.Replicas {
		if replica.FirstOffset != g.FirstOffset || !slices.Equal(replica.Records, g.Log[g.FirstOffset:]) {
			return fmt.Errorf("the %d records from offset %d on %s differ from the final log's %d from offset %d",
				len(replica.Records), replica.FirstOffset, replica.Address, len(g.Log[g.FirstOffset:]), g.FirstOffset)
		}
	}
	return nil
}

// sumSizes uses the records that clients read, so it shares no code with the server's recount.
func sumSizes(records []Record) (size Size) {
	for _, record := range records {
		if size.InlineBytes += MetadataBytes; record.Sideloaded {
			size.SideBytes += record.SizeBytes
			size.SideFileCount++
		} else {
			size.InlineBytes += record.SizeBytes
		}
	}
	size.LogSizeBytes = size.InlineBytes + size.SideBytes
	return size
}

// checkSizes requires that every status, also under load, has the sizes of exactly its offsets.
func checkSizes(g *Group) error {
	for _, replica := range g.Replicas {
		if expected := sumSizes(replica.Records); replica.Size != expected {
			return fmt.Errorf("%s reports %+v, expected %+v", replica.Address, replica.Size, expected)
		}
	}
	for _, operation := range g.Operations {
		isStatus := operation.Kind == KindGetStatus || operation.Kind == KindFollowerStatus
		// checkReads reports a status beyond the final log.
		if !isStatus || operation.Outcome != OutcomeOK || operation.NextOffset > uint64(len(g.Log)) {
			continue
		}
		if expected := sumSizes(g.Log[min(operation.FirstOffset, operation.NextOffset):operation.NextOffset]); operation.Size != expected {
			return fmt.Errorf("%s after %v reports %+v for offsets [%d, %d), expected %+v",
				operation.Kind, operation.ReturnTime, operation.Size, operation.FirstOffset, operation.NextOffset, expected)
		}
	}
	return nil
}

// implausibleCodes are the errors that neither the workload nor a fault justifies.
// CODE_DIGEST_MISMATCH on a read means that damaged bytes left a node.
var implausibleCodes = []api.Code{
	api.Code_CODE_INVALID_ARGUMENT, api.Code_CODE_GROUP_NOT_FOUND, api.Code_CODE_TOO_LARGE, api.Code_CODE_KEY_CONFLICT,
	api.Code_CODE_DIGEST_MISMATCH, api.Code_CODE_FENCED, api.Code_CODE_SEALED, api.Code_CODE_RETENTION_LIMIT, api.Code_CODE_CONFLICT,
}

func checkErrorCodes(g *Group) error {
	for _, operation := range g.Operations {
		if slices.Contains(implausibleCodes, operation.Code) {
			return fmt.Errorf("%s after %v failed with %s: %s", operation.Kind, operation.ReturnTime, operation.Code.Label(), operation.Message)
		}
	}
	return nil
}
