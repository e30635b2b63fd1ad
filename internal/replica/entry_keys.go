package replica

import (
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// An unpinned key is kept for KeyLifetime, unless its group has MaxKeyCount newer ones.
const (
	KeyLifetime = 7 * day
	MaxKeyCount = 250_000
)

// ListEntryKeys returns the key records that applying entry stores. Their sequences count from 1.
func ListEntryKeys(entry *logstore.Entry) (records []*pb.KeyRecord) {
	state, offset := &groupState{GroupState: pb.GroupState{TimeUnixMs: entry.Body.TimeUnixMs}}, entry.NextOffset-entry.CountRecords()
	for _, batch := range entry.Body.Batches {
		if len(batch.KeyHash) > 0 {
			records = append(records, applyKey(state, batch, offset, entry.Index, entry.Term)...)
		}
		offset += uint64(batch.RecordCount)
	}
	records = append(records, applyKeyRecords(state, entry.Body.Command.GetRestore().GetKeys(), entry.Index, entry.Term)...)
	return append(records, applyKeyRecords(state, entry.Body.Command.GetAddImportId().GetKeys(), entry.Index, entry.Term)...)
}
