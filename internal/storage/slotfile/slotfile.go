// Package slotfile records how far another file is synced. Without such a record, a start
// cannot tell a torn write from an acknowledged one that was altered, zeroed or cut off (I7).
//
// The owner syncs its data, writes a record with the next sequence, and only then acknowledges.
// Records overwrite two slots in turn, so a torn write spares the previous record. Each slot has
// two copies, so one bad block costs nothing. The file has a fixed size, and so needs no free space (I15).
package slotfile

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/internal/localfile"
	"github.com/milvale/sidelog/internal/storage/disk"
)

// The file holds slot 0, slot 1, and both again. A copy holds, in little-endian order:
//
//	8  seeded XXH3 of the rest
//	8  the sequence
//	4  the length of the payload
//	   the payload
const (
	headerBytes = 8 + 8 + 4
	copyBytes   = 16 << 10
	slotCount   = 2
	copyCount   = 2
	// MaxPayloadBytes is the size of the largest payload that a record keeps.
	MaxPayloadBytes = copyBytes - headerBytes
)

// ErrIncomplete means that the owner lacks acknowledged data, or that the file no longer rules this out.
var ErrIncomplete = errors.New("synced writes may be missing")

type record struct {
	isValid  bool
	sequence uint64
	payload  []byte
}

// File is not safe for concurrent use.
type File struct {
	fs   vfs.FS
	path string
	seed uint64
	// records and readErr are the result of Read.
	records [slotCount]record
	readErr error
	// file is nil until OpenForWrite. lastSlot holds the highest sequence.
	file     vfs.File
	lastSlot int
	buffer   []byte
}

// Read loads the intact records that were written with seed. CheckComplete reports a missing file or a read error.
func Read(fileSystem vfs.FS, path string, seed uint64) *File {
	f := &File{fs: fileSystem, path: path, seed: seed}
	// The kernel's read-ahead would create a large folio, which every record would dirty as a whole.
	file, err := fileSystem.Open(path, vfs.RandomReadsOption)
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			f.readErr = err
		}
		return f
	}
	defer file.Close()
	for index := range slotCount * copyCount {
		found, err := f.readCopy(file, int64(index)*copyBytes)
		if err != nil && !errors.Is(err, io.EOF) {
			f.readErr = err
		}
		if slot := &f.records[index%slotCount]; found.isAfter(*slot) {
			*slot = found
		}
	}
	if f.records[1].isAfter(f.records[0]) {
		f.lastSlot = 1
	}
	return f
}

func (r record) isAfter(other record) bool {
	return r.isValid && (!other.isValid || r.sequence > other.sequence)
}

// readCopy reads no block beyond the record, because only a write makes a bad block readable again.
func (f *File) readCopy(file io.ReaderAt, offset int64) (record, error) {
	data := make([]byte, copyBytes)
	if _, err := file.ReadAt(data[:headerBytes], offset); err != nil {
		return record{}, err
	}
	data = data[:headerBytes+min(binary.LittleEndian.Uint32(data[16:]), MaxPayloadBytes)]
	if _, err := file.ReadAt(data, offset); err != nil {
		return record{}, err
	}
	return record{binary.LittleEndian.Uint64(data) == xxh3.HashSeed(data[8:], f.seed), binary.LittleEndian.Uint64(data[8:]), data[headerBytes:]}, nil
}

// GetLastRecord returns the record with the highest sequence that Read found, or zero values.
func (f *File) GetLastRecord() (sequence uint64, payload []byte) {
	return f.records[f.lastSlot].sequence, f.records[f.lastSlot].payload
}

// FindPayload returns the payload that Read found for sequence, or nil.
func (f *File) FindPayload(sequence uint64) []byte {
	for _, r := range f.records {
		if r.isValid && r.sequence == sequence && len(r.payload) > 0 {
			return r.payload
		}
	}
	return nil
}

// CheckComplete returns an error if data that ends at sequence lacks a write that Read found recorded.
// If mustExist is set, it also does if damage to the file may hide such a record. A read error
// may be temporary, so it is not an ErrIncomplete.
func (f *File) CheckComplete(sequence uint64, mustExist bool) error {
	last, other := f.records[f.lastSlot], f.records[1-f.lastSlot]
	switch {
	case last.sequence > sequence:
		return fmt.Errorf("%w: %s records sequence %d, and the data ends at %d", ErrIncomplete, f.path, last.sequence, sequence)
	case !mustExist || other.isValid:
		return nil
	case last.isValid && last.sequence < sequence:
		// The invalid slot held the record after last, whose data is present. A torn write leaves this state.
		return nil
	default:
		return cmp.Or(f.readErr, fmt.Errorf("%w: %s is missing or altered, and the data ends at sequence %d", ErrIncomplete, f.path, sequence))
	}
}

// OpenForWrite follows CheckComplete, and makes sequence the last record. It creates the file if no record is intact.
func (f *File) OpenForWrite(sequence uint64, payload []byte) (err error) {
	last := f.records[f.lastSlot]
	if !last.isValid {
		first := record{true, sequence, payload}
		return f.createFile(f.path, [slotCount]record{first, first})
	}
	if disk.HasOtherLinks(f.fs, f.path) {
		err = f.replaceWithCopy()
	} else {
		f.file, err = f.fs.OpenReadWrite(f.path, disk.SlotCategory)
	}
	if err != nil {
		return err
	}
	// The previous process may have died before its syncs.
	if err := errors.Join(f.file.SyncData(), localfile.SyncDirectoryFS(f.fs, f.fs.PathDir(f.path))); err != nil || last.sequence == sequence {
		return err
	}
	return f.WriteRecord(sequence, payload)
}

// replaceWithCopy keeps later records out of another directory that links the file, and lacks their data.
func (f *File) replaceWithCopy() error {
	if err := f.createFile(f.path+".tmp", f.records); err != nil {
		return err
	}
	return f.fs.Rename(f.path+".tmp", f.path)
}

func (f *File) createFile(path string, records [slotCount]record) (err error) {
	if f.file, err = f.fs.Create(path, disk.SlotCategory); err != nil {
		return err
	}
	disk.DisableCopyOnWrite(f.file)
	// Larger writes would create large folios too.
	for offset := int64(0); offset < slotCount*copyCount*copyBytes; offset += disk.BlockBytes {
		if _, err := f.file.WriteAt(make([]byte, disk.BlockBytes), offset); err != nil {
			return err
		}
	}
	for slot, r := range records {
		if !r.isValid {
			continue
		}
		if err := f.writeSlot(slot, r.sequence, r.payload); err != nil {
			return err
		}
	}
	return errors.Join(f.file.Sync(), localfile.SyncDirectoryFS(f.fs, f.fs.PathDir(f.path)))
}

// WriteRecord durably records sequence, which must exceed the last one. It omits a payload
// above MaxPayloadBytes. After an error the owner must stop, because a failed sync is never retried.
func (f *File) WriteRecord(sequence uint64, payload []byte) error {
	f.lastSlot = 1 - f.lastSlot
	if err := f.writeSlot(f.lastSlot, sequence, payload); err != nil {
		return err
	}
	return f.file.SyncData()
}

func (f *File) writeSlot(slot int, sequence uint64, payload []byte) error {
	for index := slot; index < slotCount*copyCount; index += slotCount {
		if _, err := f.file.WriteAt(f.encodeCopy(sequence, payload), int64(index)*copyBytes); err != nil {
			return err
		}
	}
	return nil
}

// encodeCopy pads to whole blocks, since a partial write would have to read a bad block.
func (f *File) encodeCopy(sequence uint64, payload []byte) []byte {
	if len(payload) > MaxPayloadBytes {
		payload = nil
	}
	end := headerBytes + len(payload)
	f.buffer = slices.Grow(f.buffer[:0], copyBytes)[:disk.RoundUpToBlock(int64(end))]
	binary.LittleEndian.PutUint64(f.buffer[8:], sequence)
	binary.LittleEndian.PutUint32(f.buffer[16:], uint32(len(payload)))
	copy(f.buffer[headerBytes:], payload)
	clear(f.buffer[end:])
	binary.LittleEndian.PutUint64(f.buffer, xxh3.HashSeed(f.buffer[8:end], f.seed))
	return f.buffer
}

// IsOpen reports whether OpenForWrite has opened the file. It accepts a nil File.
func (f *File) IsOpen() bool { return f != nil && f.file != nil }

// Close does nothing unless IsOpen is true.
func (f *File) Close() error {
	if !f.IsOpen() {
		return nil
	}
	return f.file.Close()
}
