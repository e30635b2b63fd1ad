package node

import (
	"strings"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// Each slab of a recordArena is twice the size of the previous one, up to these limits.
const (
	maxSlabBytes       = 64 << 10
	maxSlabRecordCount = 256
)

// recordArena copies stored records with few allocations.
type recordArena struct {
	records []api.Record
	bytes   []byte
}

func (a *recordArena) copyRecord(entry *logstore.Entry, stored logstore.Record) *api.Record {
	if len(a.records) == cap(a.records) {
		a.records = make([]api.Record, 0, min(2*cap(a.records)+1, maxSlabRecordCount))
	}
	a.records = a.records[:len(a.records)+1]
	record := &a.records[len(a.records)-1]
	if sizeBytes := len(stored.Data) + len(stored.Metadata) + api.DigestBytes; sizeBytes > cap(a.bytes)-len(a.bytes) {
		a.bytes = make([]byte, 0, max(sizeBytes, min(2*cap(a.bytes), maxSlabBytes)))
	}
	record.Offset, record.BatchEnd, record.TimeUnixMs = stored.Offset, stored.BatchEnd, entry.Body.GetRecordTime()
	record.Data, record.Metadata = a.copyBytes(stored.Data), a.copyBytes(stored.Metadata)
	record.JobId = strings.Clone(stored.Batch.JobId)
	if coversBefore := stored.Batch.SnapshotCoversBefore; coversBefore != nil {
		record.SnapshotCoversBefore = new(*coversBefore)
	}
	if payloadInfo := entry.Body.Payload; payloadInfo != nil {
		record.Sideloaded, record.SizeBytes, record.Digest = true, payloadInfo.SizeBytes, a.copyBytes(payloadInfo.Digest)
	} else {
		record.SizeBytes, record.Digest = uint64(len(stored.Data)), a.copyBytes(api.ComputeDigest(stored.Data))
	}
	return record
}

func (a *recordArena) copyBytes(data []byte) []byte {
	start := len(a.bytes)
	a.bytes = append(a.bytes, data...)
	return a.bytes[start:len(a.bytes):len(a.bytes)]
}
