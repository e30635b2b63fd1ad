package segmentlog

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
)

// correctEntries undoes, in memory, one altered byte in each entry of a frame with a valid
// header, and reports whether the body's checksum then matches. It serves the frames of
// which no summary exists: the last one, and those of format 2. Their batches have no
// checksum of their own, so only the whole body can show that a vote is unaltered.
func (f *storedFrame) correctEntries(seed uint64) bool {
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

// correctByte changes the byte of data that explains syndrome, the XOR of the expected
// and the actual CRC, with the fewest bits. A CRC is linear, so running its register
// backwards from syndrome leaves exactly the altered bits once it reaches that byte.
func correctByte(data []byte, syndrome uint32) {
	index, mask := 0, byte(0)
	for i := len(data) - 1; i >= 0 && syndrome != 0; i-- {
		for range 8 {
			carry := syndrome >> 31
			syndrome = (syndrome^carry*crc32.Castagnoli)<<1 | carry
		}
		if syndrome <= 0xff && (mask == 0 || bits.OnesCount32(syndrome) < bits.OnesCount8(mask)) {
			index, mask = i, byte(syndrome)
		}
	}
	data[index] ^= mask
}
