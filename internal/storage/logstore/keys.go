package logstore

import (
	"encoding/binary"
	"math"

	"github.com/cockroachdb/pebble/v2"
)

// Every Pebble key is one of these prefixes followed by big-endian integers. The segment log owns 'g', 'h' and 'i'.
const (
	prefixBoot         = 'b' // boot ID -> the boot's last sync count
	prefixCheckpoint   = 'c' // group ID -> pb.Checkpoint
	prefixEntry        = 'e' // group ID, index -> an entry from before the segment log; see appendEntryHeader
	prefixKey          = 'k' // group ID, 16-byte key hash -> pb.KeyRecord
	prefixStagedKeys   = 'p' // group ID -> the sequence through which a snapshot's keys are stored
	prefixKeyIndex     = 'q' // group ID, sequence -> pb.KeyRecord
	prefixReference    = 'r' // group ID, index -> term, pb.PayloadInfo
	prefixState        = 's' // group ID -> pb.LogState
	prefixTombstone    = 't' // group ID -> the highest removed replica ID
	prefixValue        = 'v' // name -> a value of the node
	prefixPeerPosition = 'w' // store ID -> boot ID, sync count
	prefixImportIndex  = 'x' // group ID, TermKind, 16-byte value, inverted sequence -> nothing
)

// KeyHash identifies an idempotency key.
type KeyHash = [16]byte

func makeKey(prefix byte, parts ...uint64) []byte {
	return appendUint64s(append(make([]byte, 0, 1+8*len(parts)), prefix), parts...)
}

func makeKeyRecordKey(groupID uint64, hash []byte) []byte {
	return append(makeKey(prefixKey, groupID), hash...)
}

func makeValueKey(name string) []byte { return append([]byte{prefixValue}, name...) }

func appendUint64s(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.BigEndian.AppendUint64(buffer, value)
	}
	return buffer
}

// getKeyPart returns the integer at that position after the key's prefix. A
// key that is too short gives 0, which is no valid ID or index.
func getKeyPart(key []byte, position int) uint64 {
	if len(key) < 1+8*(position+1) {
		return 0
	}
	return binary.BigEndian.Uint64(key[1+8*position:])
}

func makePrefixBounds(prefix byte) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: []byte{prefix}, UpperBound: []byte{prefix + 1}}
}

func makeGroupBounds(prefix byte, groupID uint64) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: makeKey(prefix, groupID), UpperBound: makeKey(prefix, groupID+1)}
}

// makeEntryBounds covers the indexes from first through last.
func makeEntryBounds(groupID, first, last uint64) *pebble.IterOptions {
	return &pebble.IterOptions{
		LowerBound: makeKey(prefixEntry, groupID, first),
		UpperBound: makeKey(prefixEntry, groupID, min(last, math.MaxUint64-1)+1),
	}
}
