package logstore

// Pebble reads a table only through its footer and index, and stops at a damaged block. This file reads the data blocks by themselves (I13).

import (
	"bufio"
	"encoding/binary"
	"hash/crc32"
	"io"
	"math"
	"math/bits"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/sstable/colblk"

	"github.com/milvale/sidelog/api"
)

const (
	// maxTableBlockBytes holds a block that ends with the largest entry.
	maxTableBlockBytes = 4 * api.MaxBatchBytes
	crcBytes           = 4
	// A data block starts with its longest key's length, and has five columns besides those of its keys.
	dataBlockHeaderBytes = 4
	dataBlockColumnCount = 5
)

var tableKeySchema = colblk.DefaultKeySchema(pebble.DefaultComparer, 16)

// maskCRC returns the form in which Pebble stores a CRC.
func maskCRC(crc uint32) uint32 { return bits.RotateLeft32(crc, -15) + 0xa282ead8 }

// scanDataBlocks reads consecutive data blocks from offset on, and returns the offset of the first damaged or other block.
func (d *directoryScan) scanDataBlocks(file io.ReaderAt, offset int64) (endOffset int64, err error) {
	input := bufio.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset))
	for err == nil {
		stored := readTableBlock(input)
		data := decodeDataBlock(stored)
		if data == nil {
			break
		}
		offset, err = offset+int64(len(stored)), d.scanDataBlock(data)
	}
	return offset, err
}

// readTableBlock returns the next block with its trailer, or nil. A block has no length, so it ends at the first matching CRC.
func readTableBlock(input io.ByteReader) (stored []byte) {
	for crc := uint32(0); len(stored) < maxTableBlockBytes; {
		next, err := input.ReadByte()
		if err != nil {
			break
		}
		if stored = append(stored, next); len(stored) <= crcBytes {
			continue
		}
		end := len(stored) - crcBytes
		if crc = crc32.Update(crc, crcTable, stored[end-1:end]); maskCRC(crc) == binary.LittleEndian.Uint32(stored[end:]) {
			return stored
		}
	}
	return nil
}

// decodeDataBlock returns nil unless stored is a data block.
func decodeDataBlock(stored []byte) []byte {
	if len(stored) <= block.TrailerLen {
		return nil
	}
	body, compression := stored[:len(stored)-block.TrailerLen], block.CompressionIndicator(stored[len(stored)-block.TrailerLen])
	sizeBytes, err := len(body), error(nil)
	if compression == block.SnappyCompressionIndicator {
		sizeBytes, err = block.DecompressedLen(compression, body)
	} else if compression != block.NoCompressionIndicator {
		return nil
	}
	headerOffset := dataBlockHeaderBytes + int(tableKeySchema.HeaderSize)
	if err != nil || sizeBytes > maxTableBlockBytes || sizeBytes < headerOffset+binary.Size(colblk.Header{}) {
		return nil
	}
	// The decoder needs 8-byte alignment, which the allocator gives to such a size.
	data := make([]byte, sizeBytes, (sizeBytes+7)&^7)
	if compression == block.NoCompressionIndicator {
		copy(data, body)
	} else if block.DecompressInto(compression, body, data) != nil {
		return nil
	}
	if header := colblk.DecodeHeader(data[headerOffset:]); header.Version != colblk.Version1 || int(header.Columns) != len(tableKeySchema.ColumnTypes)+dataBlockColumnCount {
		return nil
	}
	return data
}

// emptyValues gives an empty value for one that another block holds, which is an overwritten version.
type emptyValues[Value any] struct{}

func (emptyValues[Value]) GetInternalValueForPrefixAndValueHandle([]byte) (empty Value) { return empty }

// newEmptyValues takes the type of the value, which Pebble does not export, from a method that returns it.
func newEmptyValues[Handler, Value any](func(Handler, []byte) Value) emptyValues[Value] {
	return emptyValues[Value]{}
}

func (d *directoryScan) scanDataBlock(data []byte) error {
	var decoder colblk.DataBlockDecoder
	var iterator colblk.DataBlockIter
	decoder.Init(&tableKeySchema, data)
	iterator.InitOnce(&tableKeySchema, pebble.DefaultComparer, newEmptyValues(block.GetInternalValueForPrefixAndValueHandler.GetInternalValueForPrefixAndValueHandle))
	err := iterator.Init(&decoder, block.IterTransforms{})
	for pair := iterator.First(); pair != nil && err == nil; pair = iterator.Next() {
		if value := pair.InPlaceValue(); len(value) > 0 {
			err = d.addPair(pair.Kind(), pair.K.UserKey, value)
		}
	}
	return err
}
