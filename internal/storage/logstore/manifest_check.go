package logstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// Pebble takes a MANIFEST record with an altered header for a torn end. If it was the edit of a
// flush, Pebble then deletes that table and replays the later WALs on top of the earlier tables.
// The commits in between are missing, although the sync position is current (I7, I13). So are those of
// a WAL that is missing or short. A MANIFEST's synced length is known from format 4 on.

const (
	// initialManifestNumber is the only MANIFEST that becomes current before an edit follows its snapshot.
	initialManifestNumber = 1
	// firstPebbleSequence is the sequence number of a new database's first batch.
	firstPebbleSequence = 10
)

// The tags of the fields at the start of a MANIFEST edit.
const (
	tagComparer       = 1
	tagMinLogNumber   = 2
	tagNextFileNumber = 3
	tagLastSequence   = 4
	tagCreatedBacking = 105
	tagRemovedBacking = 106
)

// manifestState is the result of the valid edits of a MANIFEST.
type manifestState struct {
	// minLogNumber is the lower bound of the WALs that Pebble replays.
	minLogNumber uint64
	// lastSequence is that of the first edit since minLogNumber was set, or 0 if only the snapshot is valid.
	// That of a later compaction's edit may include the batches of a lost flush.
	lastSequence uint64
	// finalSequence is that of the last edit, and validBytes the end of that edit.
	finalSequence uint64
	validBytes    int64
}

// checkManifestEnd returns ErrDamaged if the current MANIFEST lacks a synced edit, or the WALs after it have a gap.
// Pebble deletes a WAL only after the sync of the edit that makes it obsolete.
func checkManifestEnd(fs vfs.FS, directory string) error {
	description, err := pebble.Peek(directory, fs)
	if err != nil || !description.Exists {
		return err
	}
	path := description.ManifestFilename
	state, err := readManifestState(fs, path)
	if err != nil {
		return err
	}
	synced, err := findSyncedManifest(fs, path)
	if err != nil {
		return err
	} else if state.validBytes < synced.lengthBytes {
		return fmt.Errorf("%w: the valid edits of %s end at offset %d, expected %d", ErrDamaged, path, state.validBytes, synced.lengthBytes)
	}
	manifestNumber, err := strconv.ParseUint(strings.TrimPrefix(fs.PathBase(path), manifestPrefix), 10, 64)
	if err != nil {
		return err
	}
	if state.lastSequence == 0 && manifestNumber != initialManifestNumber {
		return fmt.Errorf("%w: %s has no valid edit after its snapshot", ErrDamaged, path)
	}
	logs, err := wal.Scan(wal.Dir{FS: fs, Dirname: directory})
	if err != nil {
		return err
	}
	// The flush in pebble.Open records a number that no WAL has, and only then creates its MANIFEST.
	if _, exists := logs.Get(wal.NumWAL(state.minLogNumber)); !exists && state.minLogNumber > manifestNumber {
		return fmt.Errorf("%w: %s lacks an edit, since WAL %d is missing", ErrDamaged, path, state.minLogNumber)
	}
	logs = slices.DeleteFunc(logs, func(log wal.LogicalLog) bool { return uint64(log.Num) < state.minLogNumber })
	return checkWALSequences(logs, state, synced.lengthBytes > 0)
}

// checkWALSequences requires that each of logs continues its predecessor, and the first one the tables.
func checkWALSequences(logs wal.Logs, state manifestState, isManifestComplete bool) error {
	maxSequence, hasBatch := max(state.lastSequence+1, firstPebbleSequence), false
	for index, log := range logs {
		first, next, err := readSequenceRange(log, index < len(logs)-1)
		if err != nil {
			return err
		}
		// A start on a full disk keeps the WALs, and skips the unsynced batches that a compaction's edit has counted.
		followsStart := index > 0 && (hasBatch || isManifestComplete) && first == state.finalSequence+1
		if first > maxSequence && !followsStart {
			return fmt.Errorf("%w: a MANIFEST edit or a WAL is lost, since WAL %d starts at sequence number %d, expected at most %d", ErrDamaged, log.Num, first, maxSequence)
		} else if first > 0 {
			maxSequence, hasBatch = next, true
		}
	}
	return nil
}

func readManifestState(fs vfs.FS, path string) (state manifestState, err error) {
	file, err := fs.Open(path)
	if err != nil {
		return state, err
	}
	defer file.Close()
	for records := record.NewReader(file, 0); ; {
		edit, err := readRecord(records.Next())
		if disk.IsInvalidRecord(err) || errors.Is(err, io.EOF) {
			return state, nil
		} else if err != nil {
			return state, fmt.Errorf("read %s: %w", path, err)
		}
		state.applyEdit(bytes.NewBuffer(edit))
		state.validBytes = records.Offset()
	}
}

// applyEdit reads the fields up to the last sequence number. Pebble rejects a malformed edit.
func (s *manifestState) applyEdit(edit *bytes.Buffer) {
	for {
		tag, _ := binary.ReadUvarint(edit)
		value, _ := binary.ReadUvarint(edit)
		switch tag {
		case tagComparer:
			edit.Next(int(min(value, uint64(edit.Len()))))
		case tagMinLogNumber:
			s.minLogNumber, s.lastSequence = value, 0
		case tagLastSequence:
			s.lastSequence, s.finalSequence = cmp.Or(s.lastSequence, value), value
		case tagCreatedBacking:
			_, _ = binary.ReadUvarint(edit)
		case tagNextFileNumber, tagRemovedBacking:
		default:
			return
		}
	}
}

// readSequenceRange returns the sequence number of the first batch of log, or 0 if it has no
// valid one. With readsAll, next is the sequence number after its last valid batch.
func readSequenceRange(log wal.LogicalLog, readsAll bool) (first, next uint64, err error) {
	records := log.OpenForRead()
	defer records.Close()
	for first == 0 || readsAll {
		reader, _, err := records.NextRecord()
		batch, err := readRecord(reader, err)
		if errors.Is(err, io.EOF) || disk.IsInvalidRecord(err) {
			break
		} else if err != nil {
			return 0, 0, fmt.Errorf("read WAL %d: %w", log.Num, err)
		}
		header, _ := batchrepr.ReadHeader(batch)
		first, next = cmp.Or(first, uint64(header.SeqNum)), uint64(header.SeqNum)+uint64(header.Count)
	}
	return first, next, nil
}

func readRecord(reader io.Reader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}
