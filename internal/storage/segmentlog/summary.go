package segmentlog

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// A commit's padding starts with the summary of the previous commit: all
// of that transaction but the values of its entries. A replay can therefore do without any one
// transaction that has a successor, and loses only those values (I13). A stored summary is:
//
//	8  XXH3 of the rest, seeded like the header of the transaction that holds it
//	4  the length of the rest
//	   segment, offset and length of the transaction, and the number of its operations
//	   for each operation: group ID, first index, last index - first index, offset, length
//	   the batch
//
// with varints for the numbers that have no width.
const summaryPrefixBytes = 8 + 4

// transactionSummary is what a replay needs of a transaction.
type transactionSummary struct {
	segment, offset, transactionBytes uint64
	operations                        []operation
	batch                             []byte
}

func appendSummary(buffer []byte, s transactionSummary) []byte {
	buffer = appendUvarints(buffer, s.segment, s.offset, s.transactionBytes, uint64(len(s.operations)))
	for _, op := range s.operations {
		buffer = appendUvarints(buffer, op.groupID, op.first, op.last-op.first, uint64(op.offset), uint64(op.sizeBytes))
	}
	return append(buffer, s.batch...)
}

func decodeSummary(data []byte) (s transactionSummary, isValid bool) {
	var count uint64
	data, isValid = consumeUvarints(data, &s.segment, &s.offset, &s.transactionBytes, &count)
	for ; isValid && count > 0; count-- {
		var groupID, first, distance, offset, sizeBytes uint64
		data, isValid = consumeUvarints(data, &groupID, &first, &distance, &offset, &sizeBytes)
		s.operations = append(s.operations, operation{groupID, indexRange{first, first + distance}, uint32(offset), uint32(sizeBytes)})
	}
	s.batch = data
	return s, isValid
}

// addSummary follows setMetadata. encode fills in the checksum.
func (f *Transaction) addSummary(summary []byte) {
	f.data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(f.data, 0), uint32(len(summary)))
	f.data, f.summaryBytes = append(f.data, summary...), summaryPrefixBytes+len(summary)
}

// findPreviousSummary needs a valid header, but no valid body.
func (f *storedTransaction) findPreviousSummary(seed uint64) (s transactionSummary, isFound bool) {
	padding := f.data[min(f.getBodyEnd(), int64(len(f.data))):]
	if len(padding) < summaryPrefixBytes {
		return s, false
	}
	end := summaryPrefixBytes + int(binary.LittleEndian.Uint32(padding[8:]))
	if end > len(padding) || binary.LittleEndian.Uint64(padding) != xxh3.HashSeed(padding[8:end], seed+uint64(f.offset)) {
		return s, false
	}
	return decodeSummary(padding[summaryPrefixBytes:end])
}
