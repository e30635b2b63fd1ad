package disk

import (
	"hash/crc32"
	"iter"
)

// ListAlteredBytes yields the offset and the altered bits of each single byte that explains syndrome, the XOR of the
// expected and the actual CRC-32C of lengthBytes. Some are wrong, so the caller must confirm one with another checksum.
// A CRC is linear, so running its register backwards from syndrome leaves exactly the altered bits once it reaches that byte.
func ListAlteredBytes(lengthBytes int64, syndrome uint32) iter.Seq2[int64, byte] {
	return func(yield func(int64, byte) bool) {
		for offset, register := lengthBytes-1, syndrome; offset >= 0 && register != 0; offset-- {
			for range 8 {
				carry := register >> 31
				register = (register^carry*crc32.Castagnoli)<<1 | carry
			}
			if register <= 0xff && !yield(offset, byte(register)) {
				return
			}
		}
	}
}
