package segmentlog

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// Salvager reads what is intact in the segments of a lost store, without its index (I13).
// It ignores drops, so it also finds entries that were truncated or overwritten.
type Salvager struct {
	FS vfs.FS
	// IsPlausibleEntry lets the search in damaged bytes skip most checksums, and so their rare false matches.
	IsPlausibleEntry func(index uint64, value []byte) bool
	// VisitEntry receives an entry's value and that value's offset in the file at path.
	VisitEntry func(groupID, index uint64, value []byte, path string, offset int64) error
	// VisitBatch receives the Pebble batch of an intact transaction.
	VisitBatch func(batch []byte) error
	salt       uint64
}

// ObserveKey takes the salt from the key of the store's Pebble database that holds it.
func (s *Salvager) ObserveKey(key, value []byte) {
	if bytes.Equal(key, checkpointKey) {
		consumeUvarints(value, &s.salt)
	}
}

// ScanFile visits the content of a segment, and ignores any other file. It returns only the visitors' errors.
//
// With the salt it searches for the next transaction after an invalid header. Without it, a record's
// bytes could parse as a transaction, so it follows only consecutive transactions from offset 0, and then searches
// for entries alone, with the seed that an intact one implies.
func (s *Salvager) ScanFile(file io.ReaderAt, path string, sizeBytes int64) error {
	names := Log{config: Config{FS: s.FS}}
	segment := names.parseSegmentName(s.FS.PathBase(path))
	if segment == nil {
		return nil
	}
	seed, hasSeed := computeSeed(cmp.Or(s.salt, rand.Uint64()), segment.number), s.salt != 0
	var data []byte
	var previous transactionHeader
	// No entry from searchOffset on has been visited. It precedes offset after a damaged transaction.
	for offset, searchOffset := int64(0), int64(0); searchOffset < sizeBytes; {
		data = readIntactPages(file, data, offset, headerBytes)
		header, isValid := decodeHeader(data, seed, offset)
		if s.salt == 0 {
			isValid = header.getBodyEnd() <= min(header.transactionBytes, sizeBytes-offset) && (offset == 0 || segment.hasSurvivors || header.sequence == previous.sequence+1)
		}
		if !isValid {
			offset = findNextHeader(file, seed, offset, sizeBytes)
		}
		if !isValid || searchOffset < offset-previous.transactionBytes+previous.getBodyEnd() {
			data = readIntactPages(file, data, searchOffset, offset-searchOffset)
			if err := s.visitOperations(data, false, seed, path, searchOffset); err != nil {
				return err
			}
		}
		if searchOffset, previous = offset, header; !isValid {
			previous = transactionHeader{}
			continue
		}
		if data = readIntactPages(file, data, offset, header.getBodyEnd()); xxh3.Hash(data[headerBytes:]) == header.bodyChecksum {
			operations := data[headerBytes:][:header.operationBytes]
			if searchOffset += header.getBodyEnd(); !hasSeed {
				seed, hasSeed = deriveEntrySeed(operations)
			}
			if err := cmp.Or(s.visitOperations(operations, true, seed, path, offset+headerBytes), s.VisitBatch(data[headerBytes+len(operations):])); err != nil {
				return err
			}
		}
		offset += header.transactionBytes
	}
	return nil
}

// visitOperations visits the entries in data. Unless data is intact, it tries every position
// and relies on each entry's own checksum, whose seed no client knows.
func (s *Salvager) visitOperations(data []byte, isIntact bool, seed uint64, path string, offset int64) error {
	// Records that resemble entries could otherwise make the search quadratic.
	checkBudgetBytes := 64 * len(data)
	for rest := data; len(rest) > 0 && checkBudgetBytes > 0; {
		groupID, index, value, next, isValid := consumeEntry(rest)
		if isValid = isValid && (isIntact || s.IsPlausibleEntry(index, value)); isValid && !isIntact {
			checkBudgetBytes -= len(value)
			isValid = binary.LittleEndian.Uint32(rest[1:]) == computeEntryChecksum(rest[:len(rest)-len(next)], seed)
		}
		switch {
		case isValid:
			if err := s.VisitEntry(groupID, index, value, path, offset+int64(len(data)-len(next)-len(value))); err != nil {
				return err
			}
			rest = next
		case isIntact: // kindDrop
			rest, _ = consumeUvarints(rest[1:], &groupID, &index, &index)
		default:
			rest = rest[1:]
		}
	}
	return nil
}

// deriveEntrySeed runs the CRC of the intact entry at the start of data backwards, which gives
// the 32 bits of the seed that entries use. Without such an entry it returns a seed that nothing matches.
func deriveEntrySeed(data []byte) (seed uint64, isFound bool) {
	_, _, _, rest, isValid := consumeEntry(data)
	if !isValid {
		return rand.Uint64(), false
	}
	crc := ^binary.LittleEndian.Uint32(data[1:])
	for _, input := range slices.Backward(data[entryPrefixBytes : len(data)-len(rest)]) {
		for range 8 {
			carry := crc >> 31
			crc = (crc^carry*crc32.Castagnoli)<<1 | carry
		}
		crc ^= uint32(input)
	}
	return uint64(^crc), true
}

// findNextHeader returns the offset of the first valid header after offset, or sizeBytes.
func findNextHeader(file io.ReaderAt, seed uint64, offset, sizeBytes int64) int64 {
	const stepBytes = 16 * pageBytes
	var data []byte
	for offset += transactionAlignment; offset < sizeBytes; offset += stepBytes {
		data = readIntactPages(file, data, offset, stepBytes)
		for start := int64(0); start < stepBytes; start += transactionAlignment {
			if _, isValid := decodeHeader(data[start:], seed, offset+start); isValid {
				return offset + start
			}
		}
	}
	return sizeBytes
}

// readIntactPages returns sizeBytes in buffer's memory, with zeros for the pages that cannot be read.
func readIntactPages(file io.ReaderAt, buffer []byte, offset, sizeBytes int64) []byte {
	buffer, err := readAtMost(file, buffer, offset, sizeBytes)
	start := int64(len(buffer))
	buffer = buffer[:sizeBytes]
	clear(buffer[start:])
	for err != nil && start < sizeBytes {
		end := min(roundUp(offset+start+1, pageBytes)-offset, sizeBytes)
		_, _ = file.ReadAt(buffer[start:end], offset+start) // The checksums reject what is missing.
		start = end
	}
	return buffer
}
