package logstore

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// Pebble takes a MANIFEST record with an altered header for a torn end. If it was the edit of a
// flush, Pebble then deletes that table and replays the later WALs on top of the earlier tables.
// The commits in between are missing, although the sync position is current (I7, I13).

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
}

// checkManifestEnd returns ErrDamaged if the current MANIFEST lacks an edit that has been synced.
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
	manifestNumber, err := strconv.ParseUint(strings.TrimPrefix(fs.PathBase(path), "MANIFEST-"), 10, 64)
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
	for _, log := range logs {
		if uint64(log.Num) < state.minLogNumber {
			continue
		}
		sequence, err := readFirstSequence(log)
		if maxSequence := max(state.lastSequence+1, firstPebbleSequence); sequence > maxSequence {
			return fmt.Errorf("%w: %s lacks an edit, since WAL %d starts at sequence number %d, expected at most %d", ErrDamaged, path, log.Num, sequence, maxSequence)
		} else if sequence > 0 || err != nil {
			return err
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
		if isInvalidRecord(err) || errors.Is(err, io.EOF) {
			return state, nil
		} else if err != nil {
			return state, fmt.Errorf("read %s: %w", path, err)
		}
		state.applyEdit(bytes.NewBuffer(edit))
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
			s.lastSequence = cmp.Or(s.lastSequence, value)
		case tagCreatedBacking:
			_, _ = binary.ReadUvarint(edit)
		case tagNextFileNumber, tagRemovedBacking:
		default:
			return
		}
	}
}

// readFirstSequence returns the sequence number of the first batch of log, or 0 if it has no valid one.
func readFirstSequence(log wal.LogicalLog) (uint64, error) {
	records := log.OpenForRead()
	defer records.Close()
	reader, _, err := records.NextRecord()
	batch, err := readRecord(reader, err)
	if errors.Is(err, io.EOF) || isInvalidRecord(err) {
		return 0, nil
	} else if err != nil {
		return 0, fmt.Errorf("read WAL %d: %w", log.Num, err)
	}
	header, _ := batchrepr.ReadHeader(batch)
	return uint64(header.SeqNum), nil
}

func readRecord(reader io.Reader, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	return io.ReadAll(reader)
}

// isInvalidRecord differs from record.IsInvalidRecord in that it unwraps err.
func isInvalidRecord(err error) bool {
	return errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) || errors.Is(err, record.ErrUnexpectedEOF)
}
