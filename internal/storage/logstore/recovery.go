package logstore

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// A start reads the last entries of replicasPerLoad replicas on each of up to maxLoadConcurrency goroutines.
const replicasPerLoad, maxLoadConcurrency = 1024, 8

// maxCachedLastBytes is the largest last entry that stays in memory after recovery.
const maxCachedLastBytes = 2 << 10

// StoredReplica is a replica as a restart finds it.
type StoredReplica struct {
	Log        *Log
	Checkpoint *pb.Checkpoint
}

// Contents is what a store holds after recovery.
type Contents struct {
	// Replicas is ordered by group ID.
	Replicas []StoredReplica
	// Tombstones maps a group ID to its highest removed replica ID.
	Tombstones map[uint64]uint64
	Files      sidestore.RecoveryReport
}

// Recover loads every replica, then joins their references with the side
// directory (I6). It reads one entry per replica, not whole logs. The caller
// must first rule out that the store has lost synced writes, because Recover
// deletes every file that the store does not reference.
func (s *Store) Recover() (*Contents, error) {
	contents := &Contents{Tombstones: map[uint64]uint64{}}
	var err error
	if contents.Replicas, err = s.loadReplicas(s.reader); err != nil {
		return nil, fmt.Errorf("load replicas: %w", err)
	}
	err = scanUint64s(s.reader, prefixTombstone, 1, func(groupID uint64, values []uint64) { contents.Tombstones[groupID] = values[0] })
	if err != nil {
		return nil, fmt.Errorf("load tombstones: %w", err)
	}
	if err := s.recoverStagedKeys(contents.Replicas); err != nil {
		return nil, err
	}
	references, err := loadReferences(s.reader, makePrefixBounds(prefixReference))
	if err != nil {
		return nil, fmt.Errorf("load references: %w", err)
	}
	if err := assignReferences(contents.Replicas, references); err != nil {
		return nil, err
	}
	if contents.Files, err = s.config.Files.Recover(references); err != nil {
		return nil, fmt.Errorf("recover side files: %w", err)
	}
	return contents, nil
}

// assignReferences gives each log its files, and checks them against its totals. Both lists are ordered by group ID.
func assignReferences(replicas []StoredReplica, references []sidestore.Reference) error {
	for _, replica := range replicas {
		log, sideBytes := replica.Log, uint64(0)
		for len(references) > 0 && references[0].Name.GroupID == log.groupID {
			log.files = append(log.files, references[0].Name)
			sideBytes, references = sideBytes+references[0].PayloadInfo.SizeBytes, references[1:]
		}
		if log.lacksLastTotals {
			log.last.SideBytes, log.last.SideFileCount = log.base.SideBytes+sideBytes, log.base.SideFileCount+uint64(len(log.files))
		}
		if expected := log.GetSize().SideFileCount; uint64(len(log.files)) != expected {
			return fmt.Errorf("%w: group %d has %d references, expected %d", ErrDamaged, log.groupID, len(log.files), expected)
		}
	}
	if len(references) > 0 {
		return fmt.Errorf("%w: reference %s belongs to no replica", ErrDamaged, references[0].Name)
	}
	return nil
}

func (s *Store) loadReplicas(reader pebble.Reader) (replicas []StoredReplica, err error) {
	err = scan(reader, makePrefixBounds(prefixState), func(key, value []byte) error {
		log, err := s.decodeState(getKeyPart(key, 0), value)
		replicas = append(replicas, StoredReplica{Log: log})
		return err
	})
	if err != nil {
		return nil, err
	}
	// The seeks for the last entries are most of a start with many replicas.
	var loads errgroup.Group
	loads.SetLimit(min(runtime.GOMAXPROCS(0), maxLoadConcurrency))
	for chunk := range slices.Chunk(replicas, replicasPerLoad) {
		loads.Go(func() error { return s.loadLastEntries(chunk) })
	}
	if err := loads.Wait(); err != nil {
		return nil, err
	}
	count := 0
	err = scan(reader, makePrefixBounds(prefixCheckpoint), func(key, value []byte) error {
		if count == len(replicas) || replicas[count].Log.groupID != getKeyPart(key, 0) {
			return fmt.Errorf("%w: the checkpoint of group %d has no log", ErrDamaged, getKeyPart(key, 0))
		}
		count++
		return replicas[count-1].loadCheckpoint(value)
	})
	if err == nil && count < len(replicas) {
		err = fmt.Errorf("%w: group %d has no checkpoint", ErrDamaged, replicas[count].Log.groupID)
	}
	return replicas, err
}

func (s *Store) loadLastEntries(replicas []StoredReplica) error {
	for _, replica := range replicas {
		view, err := s.segments.OpenView(replica.Log.groupID, 0)
		if err != nil {
			return err
		}
		err = s.loadLast(replica.Log, &view)
		if view.Close(); err != nil {
			return err
		}
	}
	return nil
}

// decodeState returns a log that ends at its base.
func (s *Store) decodeState(groupID uint64, encodedState []byte) (*Log, error) {
	log, state := s.NewLog(groupID, 0), &pb.LogState{}
	if err := state.UnmarshalVT(encodedState); err != nil {
		return nil, fmt.Errorf("%w: decode state of group %d: %w", ErrDamaged, log.groupID, err)
	}
	log.loadState(state)
	log.last = log.base
	return log, nil
}

// loadState is decodeState for the state in reader. It returns nil if there is none.
func (s *Store) loadState(reader pebble.Reader, groupID uint64) (*Log, error) {
	state, err := getValue(reader, makeKey(prefixState, groupID))
	if state == nil {
		return nil, err
	}
	return s.decodeState(groupID, state)
}

// loadLast finds the log's last entry in view, which starts at index 0.
func (s *Store) loadLast(log *Log, view *segmentlog.View) error {
	lastIndex, err := s.findLastIndex(view)
	if err != nil || lastIndex == 0 {
		return err
	}
	err = s.visitConsecutive(view, lastIndex, lastIndex, func(index uint64, value []byte) (bool, error) {
		header, _, err := decodeEntryHeader(index, value)
		log.last, log.state.Commit = header.Position, max(log.state.Commit, header.commit)
		// The worker applies the last entry once it learns that it is committed, and should not read the disk then.
		if err == nil && len(value) <= maxCachedLastBytes {
			var entry *Entry
			entry, err = decodeEntry(index, value)
			log.cache = []*Entry{entry}
		}
		return false, err
	})
	if AsDamagedEntry(err) != nil {
		return log.setEstimatedLast(view, lastIndex)
	}
	return err
}

func (r *StoredReplica) loadCheckpoint(value []byte) error {
	log, checkpoint := r.Log, &pb.Checkpoint{}
	if err := checkpoint.UnmarshalVT(value); err != nil {
		return fmt.Errorf("%w: decode checkpoint of group %d: %w", ErrDamaged, log.groupID, err)
	}
	// Raft requires applied <= commit, and a commit index alone is never written.
	log.state.Commit = max(log.state.Commit, checkpoint.AppliedIndex)
	if checkpoint.AppliedIndex < log.GetBase().Index || log.state.Commit > log.last.Index || checkpoint.State == nil || len(checkpoint.Descriptors) == 0 {
		return fmt.Errorf("%w: group %d holds (%d, %d] with applied index %d and commit index %d",
			ErrDamaged, log.groupID, log.GetBase().Index, log.last.Index, checkpoint.AppliedIndex, log.state.Commit)
	}
	if log.checkpointed = NewPosition(checkpoint.Applied); checkpoint.Applied != nil {
		log.raiseLastTotals(log.checkpointed)
	}
	log.Evict(checkpoint.AppliedIndex)
	r.Checkpoint = checkpoint
	return nil
}

// ListReferences returns all stored references, ordered by group and index.
func (s *Store) ListReferences() ([]sidestore.Reference, error) {
	return loadReferences(s.reader, makePrefixBounds(prefixReference))
}

func loadReferences(reader pebble.Reader, bounds *pebble.IterOptions) (references []sidestore.Reference, err error) {
	err = scan(reader, bounds, func(key, value []byte) error {
		payloadInfo := &pb.PayloadInfo{}
		if len(value) < 8 || payloadInfo.UnmarshalVT(value[8:]) != nil ||
			len(key) != entryKeyBytes || len(payloadInfo.ChunkChecksums) != sidestore.CountChunks(int64(payloadInfo.SizeBytes)) {
			return fmt.Errorf("%w: malformed reference at key %x", ErrDamaged, key)
		}
		name := sidestore.FileName{GroupID: getKeyPart(key, 0), Index: getKeyPart(key, 1), Term: binary.BigEndian.Uint64(value)}
		references = append(references, sidestore.Reference{Name: name, PayloadInfo: payloadInfo})
		return nil
	})
	return references, err
}
