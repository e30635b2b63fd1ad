package segmentlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/zeebo/xxh3"
)

// A transaction is a header, operations, a Pebble batch and padding (see summary.go). The header holds, in little-endian order:
//
//	8  XXH3 of the rest of the header, seeded with the salt, the segment's number and the transaction's offset
//	8  XXH3 of the operations and the batch
//	8  the transaction's sequence; in a segment of survivors, survivorFlag and the checkpoint's sequence, or 0 in format 2
//	4  the length of the operations
//	4  the length of the batch
//	4  the length of the transaction
//
// The seed invalidates the stale transactions of a recycled segment. An operation is one of:
//
//	kindEntry, CRC-32C, group ID, index, length, value
//	kindDrop, group ID, first index, last index
//
// with varints for the numbers. The CRC covers what follows it, so that an entry can be read alone.
const (
	headerBytes      = 36
	entryPrefixBytes = 1 + 4
	// Every transaction starts at a multiple of transactionAlignment.
	transactionAlignment = 64
	// pageBytes is what a commit is padded to, so that no later write touches a page with acknowledged data.
	pageBytes = 4096
	// maxEntryBytes is far above any entry. It bounds what a wrong location makes a read allocate.
	maxEntryBytes = 1 << 28
	// maxTransactionBytes keeps every offset within 32 bits.
	maxTransactionBytes     = 1 << 31
	maxRetainedBufferBytes  = 16 << 20
	maxRetainedSummaryBytes = 1 << 20

	kindEntry = 1
	kindDrop  = 2
)

var crcTable = crc32.MakeTable(crc32.Castagnoli)

// operation adds the entry at index first or, if sizeBytes is 0, drops a range.
type operation struct {
	groupID uint64
	indexRange
	// offset is relative to the transaction.
	offset, sizeBytes uint32
}

// Transaction collects the operations of one commit. The zero value is empty.
type Transaction struct {
	data                        []byte
	operations                  []operation
	metadataBytes, summaryBytes int
}

func (f *Transaction) reserveHeader() {
	if len(f.data) == 0 {
		f.data = append(f.data, make([]byte, headerBytes)...)
	}
}

// AddEntry adds the entry whose value is prefix followed by data. index must follow the group's last entry, if it has one.
func (f *Transaction) AddEntry(groupID, index uint64, prefix, data []byte) {
	f.reserveHeader()
	start := len(f.data)
	f.data = appendUvarints(append(f.data, kindEntry, 0, 0, 0, 0), groupID, index, uint64(len(prefix)+len(data)))
	f.data = append(append(f.data, prefix...), data...)
	f.operations = append(f.operations, operation{groupID, indexRange{index, index}, uint32(start), uint32(len(f.data) - start)})
}

// DropEntries drops the indexes from first through last, which must be a prefix or a suffix of the group's entries.
func (f *Transaction) DropEntries(groupID, first, last uint64) {
	f.reserveHeader()
	f.data = appendUvarints(append(f.data, kindDrop), groupID, first, last)
	f.operations = append(f.operations, operation{groupID: groupID, indexRange: indexRange{first, last}})
}

// IsEmpty reports whether the transaction has no operation.
func (f *Transaction) IsEmpty() bool { return len(f.operations) == 0 }

func (f *Transaction) setMetadata(metadata []byte) {
	f.reserveHeader()
	f.data, f.metadataBytes = append(f.data, metadata...), len(metadata)
}

func (f *Transaction) reset() {
	if cap(f.data) > maxRetainedBufferBytes {
		*f = Transaction{}
	}
	*f = Transaction{data: f.data[:0], operations: f.operations[:0]}
}

// encode returns the transaction as it is stored at offset, padded to end at a multiple of alignment.
func (f *Transaction) encode(seed, sequence uint64, offset, alignment int64) []byte {
	for _, op := range f.operations {
		if entry := f.data[op.offset:][:op.sizeBytes]; len(entry) > 0 {
			binary.LittleEndian.PutUint32(entry[1:], computeEntryChecksum(entry, seed))
		}
	}
	end, endOffset := len(f.data)-f.summaryBytes, offset+int64(len(f.data))
	if f.summaryBytes > 0 {
		binary.LittleEndian.PutUint64(f.data[end:], xxh3.HashSeed(f.data[end+8:], seed+uint64(offset)))
	}
	f.data = append(f.data, make([]byte, roundUp(endOffset, alignment)-endOffset)...)
	binary.LittleEndian.PutUint64(f.data[8:], xxh3.Hash(f.data[headerBytes:end]))
	binary.LittleEndian.PutUint64(f.data[16:], sequence)
	binary.LittleEndian.PutUint32(f.data[24:], uint32(end-headerBytes-f.metadataBytes))
	binary.LittleEndian.PutUint32(f.data[28:], uint32(f.metadataBytes))
	binary.LittleEndian.PutUint32(f.data[32:], uint32(len(f.data)))
	binary.LittleEndian.PutUint64(f.data, xxh3.HashSeed(f.data[8:headerBytes], seed+uint64(offset)))
	return f.data
}

func computeEntryChecksum(entry []byte, seed uint64) uint32 {
	return crc32.Update(uint32(seed), crcTable, entry[entryPrefixBytes:])
}

func roundUp(value, alignment int64) int64 { return (value + alignment - 1) / alignment * alignment }

// computeSeed returns the seed of a segment's checksums.
func computeSeed(salt, number uint64) uint64 {
	var buffer [8]byte
	binary.LittleEndian.PutUint64(buffer[:], number)
	return xxh3.HashSeed(buffer[:], salt)
}

type transactionHeader struct {
	bodyChecksum, sequence                          uint64
	operationBytes, metadataBytes, transactionBytes int64
}

func decodeHeader(data []byte, seed uint64, offset int64) (header transactionHeader, isValid bool) {
	if len(data) < headerBytes {
		return header, false
	}
	header = transactionHeader{
		binary.LittleEndian.Uint64(data[8:]), binary.LittleEndian.Uint64(data[16:]),
		int64(binary.LittleEndian.Uint32(data[24:])), int64(binary.LittleEndian.Uint32(data[28:])), int64(binary.LittleEndian.Uint32(data[32:])),
	}
	return header, header.transactionBytes%transactionAlignment == 0 && header.transactionBytes >= header.getBodyEnd() &&
		binary.LittleEndian.Uint64(data) == xxh3.HashSeed(data[8:headerBytes], seed+uint64(offset))
}

// storedTransaction is a transaction that was read back. Each readFrom reuses its memory.
type storedTransaction struct {
	transactionHeader
	offset     int64
	data       []byte
	operations []operation
}

// readFrom returns false if the file has no complete transaction at offset. An invalid header reads as zeros.
func (f *storedTransaction) readFrom(file io.ReaderAt, seed uint64, offset int64) (isValid bool, err error) {
	f.data, err = readAtMost(file, f.data, offset, headerBytes)
	if f.transactionHeader, isValid = decodeHeader(f.data, seed, offset); err != nil || !isValid {
		f.transactionHeader = transactionHeader{}
		return false, err
	}
	f.offset = offset
	if f.data, err = readAtMost(file, f.data, offset, f.transactionBytes); err != nil {
		return false, err
	}
	if !f.hasValidBody() {
		return false, nil
	}
	return true, f.decodeOperations()
}

func (h transactionHeader) getBodyEnd() int64 {
	return headerBytes + h.operationBytes + h.metadataBytes
}

func (f *storedTransaction) hasValidBody() bool {
	return int64(len(f.data)) >= f.getBodyEnd() && xxh3.Hash(f.data[headerBytes:f.getBodyEnd()]) == f.bodyChecksum
}

func (f *storedTransaction) getMetadata() []byte {
	return f.data[headerBytes+f.operationBytes:][:f.metadataBytes]
}

func (f *storedTransaction) decodeOperations() error {
	f.operations = f.operations[:0]
	end := int(headerBytes + f.operationBytes)
	for rest := f.data[headerBytes:end]; len(rest) > 0; {
		var op operation
		var isValid bool
		if start := end - len(rest); rest[0] == kindDrop {
			rest, isValid = consumeUvarints(rest[1:], &op.groupID, &op.first, &op.last)
		} else {
			op.groupID, op.first, _, rest, isValid = consumeEntry(rest)
			op.last, op.offset, op.sizeBytes = op.first, uint32(start), uint32(end-len(rest)-start)
		}
		if !isValid {
			return fmt.Errorf("%w: the transaction at offset %d has a malformed operation", ErrDamaged, f.offset)
		}
		f.operations = append(f.operations, op)
	}
	return nil
}

func consumeEntry(data []byte) (groupID, index uint64, value, rest []byte, isValid bool) {
	if len(data) < entryPrefixBytes || data[0] != kindEntry {
		return 0, 0, nil, nil, false
	}
	var valueBytes uint64
	if rest, isValid = consumeUvarints(data[entryPrefixBytes:], &groupID, &index, &valueBytes); !isValid || valueBytes > uint64(len(rest)) {
		return 0, 0, nil, nil, false
	}
	return groupID, index, rest[:valueBytes:valueBytes], rest[valueBytes:], true
}

// checkEntry returns the value of data if that is exactly the expected entry, and intact.
func checkEntry(data []byte, seed, expectedGroupID, expectedIndex uint64) (value []byte, isValid bool) {
	groupID, index, value, rest, isValid := consumeEntry(data)
	return value, isValid && len(rest) == 0 && groupID == expectedGroupID && index == expectedIndex &&
		binary.LittleEndian.Uint32(data[1:]) == computeEntryChecksum(data, seed)
}

// readAtMost reads into buffer's memory, and returns fewer bytes at the end of the file.
func readAtMost(file io.ReaderAt, buffer []byte, offset, sizeBytes int64) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(sizeBytes))[:sizeBytes]
	count, err := file.ReadAt(buffer, offset)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	return buffer[:count], err
}

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func consumeUvarints(data []byte, targets ...*uint64) (rest []byte, isValid bool) {
	for _, target := range targets {
		var length int
		if *target, length = binary.Uvarint(data); length <= 0 {
			return nil, false
		}
		data = data[length:]
	}
	return data, true
}
