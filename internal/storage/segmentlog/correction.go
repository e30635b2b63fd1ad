package segmentlog

import (
	"encoding/binary"
	"math/bits"

	"github.com/milvale/sidelog/internal/storage/disk"
)

// correctEntries undoes, in memory, one altered byte in each entry of a transaction with a valid
// header, and reports whether the body's checksum then matches. It serves the transactions of
// which no summary exists: the last one, and those of format 2. Their batches have no
// checksum of their own, so only the whole body can show that a vote is unaltered.
func (f *storedTransaction) correctEntries(seed uint64) bool {
	if int64(len(f.data)) < f.getBodyEnd() || f.decodeOperations() != nil {
		return false
	}
	for _, op := range f.operations {
		if entry := f.data[op.offset:][:op.sizeBytes]; len(entry) > 0 {
			correctByte(entry[entryPrefixBytes:], binary.LittleEndian.Uint32(entry[1:])^computeEntryChecksum(entry, seed))
		}
	}
	// The altered byte may have been part of a group ID or an index.
	return f.hasValidBody() && f.decodeOperations() == nil
}

// correctByte changes the byte of data that explains syndrome, the XOR of the expected and the actual CRC, with the fewest bits.
func correctByte(data []byte, syndrome uint32) {
	index, mask := int64(0), byte(0)
	for offset, alteredBits := range disk.ListAlteredBytes(int64(len(data)), syndrome) {
		if mask == 0 || bits.OnesCount8(alteredBits) < bits.OnesCount8(mask) {
			index, mask = offset, alteredBits
		}
	}
	data[index] ^= mask
}
