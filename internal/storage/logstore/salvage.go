package logstore

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// Salvage reads what is intact in lost main stores (I13). It is safe for concurrent use.
//
// It takes every version of every value, in any order, and ignores deletions, so a
// missing part invalidates no other. That is safe because an entry is identified by its
// index and term, a key record by its sequence, and all else only advances (pb.SourceLog.Merge).
type Salvage struct {
	fs     vfs.FS
	logger *slog.Logger
	// index is a temporary store that keeps the memory bounded (I8), or nil in a SalvageSummary. It maps
	//
	//	'E', group ID, index, term -> a salvagedLocation, followed by the entry if that was in Pebble
	//	'q', group ID, sequence    -> pb.KeyRecord
	index        *Store
	segmentPaths []string
	copies       map[uint64]*pb.SourceLog
	// keyTerms holds, during the scan, the CommittedIndexes of each group's key records, which alone make no copy.
	keyTerms map[uint64]*pb.SourceLog
	// A group's replica was removed if its highest ID does not exceed its tombstone.
	replicaIDs, tombstones map[uint64]uint64
	values                 map[string][]byte
	// batch holds the keys that index has yet to get.
	batch pebble.Batch
}

// SalvageSummary is the part of a Salvage that is in memory.
type SalvageSummary interface {
	GetSourceLogs() map[uint64]*pb.SourceLog
	ListDeletedGroups() []uint64
	GetLongestValue(name string) []byte
}

const (
	prefixSalvagedEntry = 'E'
	salvageBatchBytes   = 1 << 20
)

type salvagedLocation struct {
	PathIndex, SizeBytes uint32
	Offset               int64
	Checksum             uint64
}

// OpenSalvage reads every file of directories. config describes the temporary store, whose directory must be empty.
func OpenSalvage(ctx context.Context, config Config, directories []string) (*Salvage, error) {
	config.BootID, config.MaxDiskBytes, config.DisableMaintenance = 1, 256*salvageBatchBytes, true
	index, err := Open(config)
	if err != nil {
		return nil, err
	}
	s, err := scanLostStores(ctx, config, directories, index)
	if err != nil {
		return nil, errors.Join(err, index.Close())
	}
	return s, nil
}

// ReadSalvageSummary reads every file of directories like OpenSalvage, but writes nothing (I15). It uses only config.FS and config.Logger.
func ReadSalvageSummary(ctx context.Context, config Config, directories []string) (SalvageSummary, error) {
	s, err := scanLostStores(ctx, config, directories, nil)
	if err != nil {
		return nil, err
	}
	return s, nil
}

// scanLostStores adds the entries and key records to index, unless that is nil.
func scanLostStores(ctx context.Context, config Config, directories []string, index *Store) (*Salvage, error) {
	s := &Salvage{
		fs: config.FS, logger: config.Logger, index: index, copies: map[uint64]*pb.SourceLog{}, keyTerms: map[uint64]*pb.SourceLog{},
		replicaIDs: map[uint64]uint64{}, tombstones: map[uint64]uint64{}, values: map[string][]byte{},
	}
	for _, directory := range directories {
		if err := cmp.Or(s.scanDirectory(ctx, directory), s.applyBatch()); err != nil {
			return nil, fmt.Errorf("read lost store %s: %w", directory, err)
		}
	}
	maps.DeleteFunc(s.copies, func(groupID uint64, _ *pb.SourceLog) bool {
		return s.tombstones[groupID] >= max(s.replicaIDs[groupID], 1)
	})
	for groupID, described := range s.copies {
		described.Merge(cmp.Or(s.keyTerms[groupID], &pb.SourceLog{}))
	}
	s.keyTerms = nil
	return s, nil
}

// Close closes the temporary store. No read may be running.
func (s *Salvage) Close() error { return s.index.Close() }

// GetSourceLogs returns the groups whose replica is not known to be removed, by ID. They must not be modified.
func (s *Salvage) GetSourceLogs() map[uint64]*pb.SourceLog { return s.copies }

// ListDeletedGroups returns the IDs of the groups that the lost stores knew to be deleted.
func (s *Salvage) ListDeletedGroups() []uint64 {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(s.tombstones)), func(groupID uint64) bool { return s.tombstones[groupID] != math.MaxUint64 })
}

// GetLongestValue returns the longest version of a value of Write.SetValue, which is the latest if the value only grows.
func (s *Salvage) GetLongestValue(name string) []byte { return s.values[name] }

func (s *Salvage) mergeCopy(groupID uint64, part *pb.SourceLog) {
	if s.copies[groupID] == nil {
		s.copies[groupID] = &pb.SourceLog{}
	}
	s.copies[groupID].Merge(part)
}

// observeKeyTerm ignores a clipped run, which may name an entry that a recovery has dropped.
func (s *Salvage) observeKeyTerm(groupID uint64, record *pb.KeyRecord) {
	if record.StreamRun.GetLostEnd() {
		return
	}
	if s.keyTerms[groupID] == nil {
		s.keyTerms[groupID] = &pb.SourceLog{}
	}
	s.keyTerms[groupID].AddCommittedEntry(record.Result.GetIndex(), record.Result.GetTerm())
}

// addValue takes one version of a Pebble key, and skips a malformed one.
func (s *Salvage) addValue(key, value []byte) error {
	switch groupID := getKeyPart(key, 0); key[0] {
	case prefixState:
		if state := new(pb.LogState); state.UnmarshalVT(value) == nil {
			s.mergeCopy(groupID, describeLogState(state))
			s.replicaIDs[groupID] = max(s.replicaIDs[groupID], state.ReplicaId)
		}
	case prefixCheckpoint:
		// A clone counts as deleted until its last write, so only a tombstone proves a deletion.
		if checkpoint := new(pb.Checkpoint); checkpoint.UnmarshalVT(value) == nil && len(checkpoint.Descriptors) > 0 && !checkpoint.State.GetDeleted() {
			s.mergeCopy(groupID, describeCheckpoint(checkpoint))
		}
	case prefixTombstone:
		if len(value) == 8 {
			s.tombstones[groupID] = max(s.tombstones[groupID], binary.BigEndian.Uint64(value))
		}
	case prefixValue:
		if name := string(key[1:]); len(value) > len(s.values[name]) {
			s.values[name] = slices.Clone(value)
		}
	case prefixKey, prefixKeyIndex:
		if record, err := decodeKeyRecord(value); err == nil {
			s.observeKeyTerm(groupID, record)
			return s.setIndexKey(makeKey(prefixKeyIndex, groupID, record.Result.GetSequence()), value)
		}
	case prefixEntry:
		return s.addEntry(groupID, getKeyPart(key, 1), value, salvagedLocation{})
	}
	return nil
}

func (s *Salvage) addSegmentEntry(groupID, index uint64, value []byte, path string, offset int64) error {
	if count := len(s.segmentPaths); count == 0 || s.segmentPaths[count-1] != path {
		s.segmentPaths = append(s.segmentPaths, path)
	}
	return s.addEntry(groupID, index, value, salvagedLocation{uint32(len(s.segmentPaths) - 1), uint32(len(value)), offset, xxh3.Hash(value)})
}

func (s *Salvage) addEntry(groupID, index uint64, value []byte, location salvagedLocation) error {
	header, _, err := decodeEntryHeader(index, value)
	if err != nil {
		return nil //nolint:nilerr // The entry counts as lost.
	}
	s.mergeCopy(groupID, &pb.SourceLog{LastIndex: index, LastTerm: header.Term, CommitIndex: header.commit})
	encoded, _ := binary.Append(nil, binary.LittleEndian, location) // It has a fixed size.
	if location.SizeBytes == 0 {
		encoded = append(encoded, value...)
	}
	return s.setIndexKey(makeKey(prefixSalvagedEntry, groupID, index, header.Term), encoded)
}

func (s *Salvage) setIndexKey(key, value []byte) error {
	if s.index == nil {
		return nil
	}
	if _ = s.batch.Set(key, value, nil); s.batch.Len() < salvageBatchBytes {
		return nil
	}
	return s.applyBatch()
}

func (s *Salvage) applyBatch() error {
	if s.index == nil {
		return nil
	}
	defer s.batch.Reset()
	if err := s.index.getFailure(); err != nil {
		return err
	}
	return s.index.db.Apply(&s.batch, pebble.NoSync)
}

// ReadEntryPage adds a page of the group's entries after afterIndex to response.
func (s *Salvage) ReadEntryPage(groupID, afterIndex uint64, response *pb.SourceResponse) error {
	page := pb.SourcePage{Response: response}
	bounds := &pebble.IterOptions{LowerBound: makeKey(prefixSalvagedEntry, groupID, afterIndex+1), UpperBound: makeKey(prefixSalvagedEntry, groupID, math.MaxUint64)}
	return scan(s.index.db, bounds, func(key, encoded []byte) error {
		value, err := s.readEntry(encoded)
		if value != nil && !page.AddEntry(getKeyPart(key, 1), value) {
			return errStopScan
		}
		return err
	})
}

// readEntry returns nil if the entry was damaged after the scan.
func (s *Salvage) readEntry(encoded []byte) ([]byte, error) {
	var location salvagedLocation
	locationBytes, err := binary.Decode(encoded, binary.LittleEndian, &location)
	if err != nil || location.SizeBytes == 0 {
		return slices.Clone(encoded[locationBytes:]), err
	}
	file, err := s.fs.Open(s.segmentPaths[location.PathIndex])
	if err != nil {
		return nil, err
	}
	defer file.Close()
	value := make([]byte, location.SizeBytes)
	if _, err := file.ReadAt(value, location.Offset); disk.IsResourceExhausted(err) {
		return nil, err
	}
	if xxh3.Hash(value) != location.Checksum {
		return nil, nil
	}
	return value, nil
}

// ReadKeyPage adds a page of the group's key records after afterSequence to response.
func (s *Salvage) ReadKeyPage(groupID, afterSequence uint64, response *pb.SourceResponse) error {
	return s.index.ReadKeyPage(groupID, afterSequence, response)
}
