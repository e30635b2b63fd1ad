package cli

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// Below cluster version 2 a group has no streams, and earlier releases gave line n the key "KEY:n".
// A run that began in that way continues as a stream. It began only if its first key is that old:
// a later key of that spelling belongs to a single record.

const (
	maxLookupsInFlight = 64
	// A group keeps its newest 250,000 keys, so lookups at this distance find a
	// run whose first keys were evicted, up to maxProbedLines.
	probeDistance  = 1 << 17
	maxProbedLines = 1 << 24
)

func (a *lineAppender) formatLineKey(position uint64) string {
	return fmt.Sprint(a.flags.key, ":", position+1)
}

func listPositions(start uint64, count int) []uint64 {
	positions := make([]uint64, count)
	for index := range positions {
		positions[index] = start + uint64(index)
	}
	return positions
}

func (a *lineAppender) lookupLineKeys(ctx context.Context, positions []uint64) ([]*api.LookupKeyResponse, error) {
	responses := make([]*api.LookupKeyResponse, len(positions))
	var lookups errgroup.Group
	lookups.SetLimit(maxLookupsInFlight)
	for index, position := range positions {
		lookups.Go(func() (err error) {
			if responses[index], err = a.group.LookupKey(ctx, a.formatLineKey(position)); err == nil {
				a.watchdog.reportProgress()
			}
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		return nil, a.newLineError(0, withRefusal(err))
	}
	return responses, nil
}

func (a *lineAppender) printLineKey(found *api.LookupKeyResponse) {
	if result := found.Result; result != nil {
		a.printResult(client.AppendResult{Offset: result.Offset, Index: result.Index, Term: result.Term, Duplicate: true})
	} else {
		a.printUnknownOffset()
	}
}

// printLineKeys prints the saved lines from start up to end.
func (a *lineAppender) printLineKeys(ctx context.Context, start, end uint64) error {
	for ; start < end; start += maxBatchLines {
		responses, err := a.lookupLineKeys(ctx, listPositions(start, int(min(end-start, maxBatchLines))))
		if err != nil {
			return err
		}
		for _, found := range responses {
			a.printLineKey(found)
		}
	}
	return nil
}

// isLineKey reports whether found is the key of a line of this run, which may have outlasted cluster version 1.
func (a *lineAppender) isLineKey(found *api.LookupKeyResponse) bool {
	return found.Result != nil && (a.position > 0 || !found.CoversMetadata)
}

// skipLineKeys moves past the lines that have a key, and fails if a later line has one too.
func (a *lineAppender) skipLineKeys(ctx context.Context) error {
	for maxCount := uint64(1); ; maxCount *= 2 {
		lines, err := a.peek(maxCount)
		if err != nil {
			return err
		}
		maxCount = uint64(len(lines))
		responses, err := a.lookupLineKeys(ctx, listPositions(a.position, len(lines)))
		if err != nil {
			return err
		}
		isFirstSaved := a.isLineKey(responses[0])
		for index, found := range responses {
			if !a.isLineKey(found) {
				break
			}
			if !bytes.Equal(found.Digest, api.ComputeDigest(lines[index])) {
				return fmt.Errorf("the input has changed: line %d differs from the one that --key %q has saved at offset %d", a.position+1, a.flags.key, found.Result.Offset)
			}
			a.printLineKey(found)
			a.advance(lines[index : index+1])
		}
		if !isFirstSaved {
			return a.checkNoLaterLine(ctx)
		}
	}
}

func (a *lineAppender) checkNoLaterLine(ctx context.Context) error {
	status, err := a.group.GetStatus(ctx, client.ReadOptions{})
	if err != nil {
		return a.newLineError(0, withRefusal(err))
	}
	var positions []uint64
	for distance := uint64(1); distance <= min(status.NextOffset, maxProbedLines); {
		if positions = append(positions, a.position+distance); distance < maxLookupsInFlight {
			distance++
		} else {
			distance += min(distance, probeDistance)
		}
	}
	responses, err := a.lookupLineKeys(ctx, positions)
	index := slices.IndexFunc(responses, a.isLineKey)
	if index < 0 {
		return err
	}
	// A concurrent run may have saved both lines since the first lookup.
	if next, err := a.lookupLineKeys(ctx, []uint64{a.position}); err != nil || a.isLineKey(next[0]) {
		return err
	}
	return fmt.Errorf("--key %q cannot resume in order: line %d is saved at offset %d, but line %d was refused or its key has expired",
		a.flags.key, positions[index]+1, responses[index].Result.Offset, a.position+1)
}
