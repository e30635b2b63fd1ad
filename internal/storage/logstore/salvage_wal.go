package logstore

// Pebble's reader ends a WAL at its first damaged chunk. This file reads the records after it too (I13).

import (
	"encoding/binary"
	"hash/crc32"
	"io"
)

const (
	// A chunk starts with its CRC, its payload's length and its type, from which on the CRC counts.
	walTypeOffset = crcBytes + 2
)

// The types 1 to 12 are these four positions in a record, for each of walHeaderBytes.
const (
	walChunkFull = iota
	walChunkFirst
	walChunkMiddle
	walChunkLast
	walChunkPositionCount
)

var walHeaderBytes = []int{7, 11, 19}

type walChunk struct {
	// sizeBytes is 0 if the header is invalid.
	position, sizeBytes int
	// logNumber tells the chunks of a recycled file's earlier use apart.
	logNumber uint32
	// payload is nil if the chunk is damaged.
	payload []byte
}

// parseWALChunk returns the first chunk of data.
func parseWALChunk(data []byte) (chunk walChunk) {
	if len(data) <= walTypeOffset || data[walTypeOffset] == 0 || int(data[walTypeOffset]) > walChunkPositionCount*len(walHeaderBytes) {
		return walChunk{}
	}
	chunkType := int(data[walTypeOffset]) - 1
	headerBytes := walHeaderBytes[chunkType/walChunkPositionCount]
	chunk.position, chunk.sizeBytes = chunkType%walChunkPositionCount, headerBytes+int(binary.LittleEndian.Uint16(data[crcBytes:]))
	if chunk.sizeBytes > len(data) {
		return walChunk{}
	}
	if headerBytes > walHeaderBytes[0] {
		chunk.logNumber = binary.LittleEndian.Uint32(data[walTypeOffset+1:])
	}
	if maskCRC(crc32.Checksum(data[walTypeOffset:chunk.sizeBytes], crcTable)) == binary.LittleEndian.Uint32(data) {
		chunk.payload = data[headerBytes:chunk.sizeBytes]
	}
	return chunk
}

// scanWAL resumes after a damaged chunk by its length, or else at the next block. It does not
// search for a chunk, because a user's record may contain one.
func (d *directoryScan) scanWAL(file io.ReaderAt, sizeBytes int64) (err error) {
	// record is nil unless all earlier chunks of the current record are intact.
	var record []byte
	var logNumber uint32
	buffer := make([]byte, walBlockBytes)
	for offset := int64(0); offset < sizeBytes && err == nil; offset += walBlockBytes {
		count, _ := file.ReadAt(buffer, offset) // An unreadable block is a damaged one.
		data := buffer[:count]
		for err == nil {
			chunk := parseWALChunk(data)
			if chunk.sizeBytes == 0 {
				break
			}
			switch data = data[chunk.sizeBytes:]; {
			case chunk.payload != nil && (chunk.position == walChunkFull || chunk.position == walChunkFirst):
				record, logNumber = append([]byte{}, chunk.payload...), chunk.logNumber
			case chunk.payload != nil && record != nil && chunk.logNumber == logNumber:
				record = append(record, chunk.payload...)
			default:
				record = nil
			}
			if record != nil && (chunk.position == walChunkFull || chunk.position == walChunkLast) {
				record, err = nil, d.scanBatch(record)
			}
		}
		// A chunk that continues in the next block ends exactly with its own.
		if len(data) > 0 || count < walBlockBytes {
			record = nil
		}
	}
	return err
}
