package diskdamage

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// Kind names what a range of bytes holds.
type Kind string

// The kinds of bytes in a data directory.
const (
	KindRecord             Kind = "record"
	KindDroppedRecord      Kind = "dropped record"
	KindRewrittenRecord    Kind = "rewritten record"
	KindEntryHeader        Kind = "entry header"
	KindTransactionHeader  Kind = "transaction header"
	KindTransactionBatch   Kind = "transaction batch"
	KindTransactionPadding Kind = "transaction padding"
	KindUnusedTail         Kind = "unused tail"
	KindSideFile           Kind = "side file"
	KindStagedFile         Kind = "staged file"
	KindTable              Kind = "table"
	KindWAL                Kind = "WAL"
	KindManifest           Kind = "MANIFEST"
	KindIdentity           Kind = identity.RecordFileName
	KindOtherFile          Kind = "other file"
)

// fileKinds is keyed by disjoint patterns.
var fileKinds = map[string]Kind{
	"side/*.payload": KindSideFile, "side/*" + sidestore.StagedSuffix: KindStagedFile,
	"db/*.sst": KindTable, "db/[0-9]*.log": KindWAL, "db/MANIFEST-*": KindManifest, identity.RecordFileName: KindIdentity,
}

// Disk is one node's data directory. The node must not change it during Injector.Inject.
type Disk struct {
	// Name identifies the node in all calls of one Injector.
	Name      string
	FS        vfs.FS
	Directory string
	// SideDirectory, if set, holds side/ instead.
	SideDirectory string
	IsRunning     bool
	// CheckpointedSequence is a transaction that no start replays any more, or 0 if none is known.
	CheckpointedSequence uint64
	// HasReplica, if set, limits the groups whose entries on this disk count as intact copies.
	HasReplica func(groupID uint64) bool
	// DamageCount is the number of attempts to damage this disk.
	DamageCount int
}

// entryID names a Raft entry together with its side file.
type entryID struct{ groupID, index, term uint64 }

// region is the range [start, end) of a file.
type region struct {
	kind       Kind
	path       string
	start, end int64
	// entry is zero unless the region is a part of an entry that the node may need.
	entry entryID
	// transaction is nil outside a transaction.
	transaction *segmentlog.TransactionLayout
}

// scannedDisk is the content of a Disk at one moment.
type scannedDisk struct {
	Disk
	regions      []*region
	lastSequence uint64
	// durableEntries holds the entries of synced, intact transactions that no later transaction drops.
	durableEntries map[entryID]bool
}

type scannedTransaction struct {
	*segmentlog.TransactionLayout
	path    string
	content []byte
}

func (d Disk) scan(skippedPaths []string) (*scannedDisk, error) {
	s := &scannedDisk{Disk: d, durableEntries: map[entryID]bool{}}
	var transactions []scannedTransaction
	for _, directory := range []string{"", logstore.DirectoryName, sidestore.DirectoryName} {
		directoryPath := path.Join(d.Directory, directory)
		if directory == sidestore.DirectoryName && d.SideDirectory != "" {
			directoryPath = path.Join(d.SideDirectory, directory)
		}
		names, err := d.FS.List(directoryPath)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return s, err
		}
		for _, name := range slices.Sorted(slices.Values(names)) {
			filePath := path.Join(directoryPath, name)
			if !strings.HasPrefix(name, disk.SegmentPrefix) {
				err = s.scanFile(filePath, path.Join(directory, name))
			} else if !slices.Contains(skippedPaths, filePath) {
				transactions, err = s.scanSegment(filePath, transactions)
			}
			if err != nil {
				return s, err
			}
		}
	}
	s.addTransactions(transactions)
	return s, nil
}

func (s *scannedDisk) addRegion(r region) *region {
	if r.start < r.end {
		s.regions = append(s.regions, &r)
	}
	return &r
}

func (s *scannedDisk) readFile(filePath string) ([]byte, error) {
	file, err := s.FS.Open(filePath)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func (s *scannedDisk) scanFile(filePath, relativePath string) error {
	info, err := s.FS.Stat(filePath)
	if err != nil || info.IsDir() {
		return err
	}
	r := region{kind: KindOtherFile, path: filePath, end: info.Size()}
	for pattern, kind := range fileKinds {
		if isMatch, _ := path.Match(pattern, relativePath); isMatch {
			r.kind = kind
		}
	}
	if name, isPayload := sidestore.ParseFileName(path.Base(filePath)); isPayload {
		r.entry = entryID{name.GroupID, name.Index, name.Term}
	}
	if r.kind == KindWAL {
		// Most of a WAL is preallocated zeros.
		var content []byte
		content, err = s.readFile(filePath)
		r.end = min(r.end, int64(len(strings.TrimRight(string(content), "\x00")))*9/8)
	}
	s.addRegion(r)
	return err
}

// scanSegment adds the segment's unused tail, and appends its transactions to transactions.
func (s *scannedDisk) scanSegment(filePath string, transactions []scannedTransaction) ([]scannedTransaction, error) {
	content, err := s.readFile(filePath)
	var end int64
	for _, transaction := range segmentlog.ListTransactions(content) {
		transactions = append(transactions, scannedTransaction{&transaction, filePath, content})
		end, s.lastSequence = transaction.End, max(s.lastSequence, transaction.Sequence)
	}
	s.addRegion(region{kind: KindUnusedTail, path: filePath, start: end, end: int64(len(content))})
	return transactions, err
}

// isInTornWriteWindow reports whether transaction may lack its record in the tail file, so that the next start may drop it.
// The transaction at lastSequence may be the empty one that ends its predecessor's commit.
func (s *scannedDisk) isInTornWriteWindow(transaction *segmentlog.TransactionLayout) bool {
	return transaction != nil && transaction.Sequence > 0 && transaction.Sequence+1 >= s.lastSequence
}

func (s *scannedDisk) addTransactions(transactions []scannedTransaction) {
	slices.SortStableFunc(transactions, func(a, b scannedTransaction) int { return cmp.Compare(a.Sequence, b.Sequence) })
	liveValues := map[uint64][]*region{}
	for _, transaction := range transactions {
		addPart := func(kind Kind, start, end int64, entry entryID) *region {
			return s.addRegion(region{kind, transaction.path, start, end, entry, transaction.TransactionLayout})
		}
		addPart(KindTransactionHeader, transaction.Offset, transaction.OperationsOffset, entryID{})
		addPart(KindTransactionBatch, transaction.BatchOffset, transaction.PaddingOffset, entryID{})
		addPart(KindTransactionPadding, transaction.PaddingOffset, transaction.End, entryID{})
		kind := KindRecord
		if transaction.Sequence == 0 {
			kind = KindRewrittenRecord
		}
		for _, op := range transaction.Operations {
			if op.End > 0 {
				term, _ := binary.Uvarint(transaction.content[min(op.ValueOffset+1, op.End):op.End]) // It follows the one byte of the entry type.
				entry := entryID{op.GroupID, op.FirstIndex, term}
				addPart(KindEntryHeader, op.Offset, op.ValueOffset, entry)
				liveValues[op.GroupID] = append(liveValues[op.GroupID], addPart(kind, op.ValueOffset, op.End, entry))
			} else if transaction.HasIntactBody && !s.isInTornWriteWindow(transaction.TransactionLayout) {
				liveValues[op.GroupID] = dropValues(liveValues[op.GroupID], op)
			}
		}
	}
	for groupID, values := range liveValues {
		for _, value := range values {
			if value.transaction.HasIntactBody && !s.isInTornWriteWindow(value.transaction) && (s.HasReplica == nil || s.HasReplica(groupID)) {
				s.durableEntries[value.entry] = true
			}
		}
	}
}

// dropValues returns the values that drop leaves.
func dropValues(values []*region, drop segmentlog.OperationLayout) []*region {
	return slices.DeleteFunc(values, func(value *region) bool {
		isDropped := drop.FirstIndex <= value.entry.index && value.entry.index <= drop.LastIndex
		// A rewritten record has no sequence, so it may be newer than drop.
		if isDropped && value.kind == KindRecord {
			value.kind, value.entry = KindDroppedRecord, entryID{}
		}
		return isDropped
	})
}
