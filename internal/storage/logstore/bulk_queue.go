package logstore

import (
	"slices"

	"github.com/milvale/sidelog/api"
)

// maxUrgentBytes is how much a batch takes, beyond its allowance, of the bulk writes that small writes wait for.
const maxUrgentBytes = 1 << 20

// bulkQueue holds the writes that wait for a share of a batch: bulk writes, and
// the later writes of their groups. Groups take turns by bytes (self-clocked
// fair queueing), and the writes of each stay in order.
type bulkQueue struct {
	groups map[uint64]*bulkGroup
	// order is sorted by finishTag.
	order       []*bulkGroup
	virtualTime int64
	// sizeBytes is the size of the bulk writes.
	sizeBytes int64
}

type bulkGroup struct {
	// writes starts with a bulk write, to which finishTag belongs.
	writes    []*Write
	finishTag int64
	// smallCount is the number of writes that are not bulk.
	smallCount int
}

// isBulk excludes the node's own values, which must be durable before the later writes of any group.
func (w *Write) isBulk() bool {
	if w.groupID == 0 || !api.IsBulk(w.sizeBytes, 1) {
		return false
	}
	recordCount := 0
	for i := range w.operations {
		if entry := w.operations[i].entry; entry != nil {
			recordCount += int(entry.CountRecords())
		}
	}
	return api.IsBulk(w.sizeBytes, recordCount)
}

// add reports whether the write has to wait in the queue.
func (q *bulkQueue) add(write *Write) bool {
	isBulk := write.isBulk()
	if !isBulk && len(q.order) == 0 {
		return false
	}
	if isBulk {
		q.sizeBytes += int64(write.sizeBytes)
	}
	group := q.groups[write.groupID]
	switch {
	case group != nil:
		group.writes = append(group.writes, write)
		if !isBulk {
			group.smallCount++
		}
	case isBulk:
		group = &bulkGroup{writes: []*Write{write}}
		q.groups[write.groupID] = group
		q.insert(group)
	}
	return group != nil
}

func (q *bulkQueue) insert(group *bulkGroup) {
	group.finishTag = q.virtualTime + int64(group.writes[0].sizeBytes)
	index := len(q.order)
	for index > 0 && q.order[index-1].finishTag > group.finishTag {
		index--
	}
	q.order = slices.Insert(q.order, index, group)
}

// measureBatch returns the bulk bytes of a batch of about maxBytes. One write is never split.
func (q *bulkQueue) measureBatch(maxBytes int64) int64 {
	return max(min(q.sizeBytes, maxBytes), int64(q.order[0].writes[0].sizeBytes))
}

// take appends to batch the bulk writes that small writes wait for, and about allowanceBytes of others.
func (q *bulkQueue) take(batch []*Write, allowanceBytes int64) []*Write {
	var sizeBytes int64
	for urgentBytes := int64(0); urgentBytes < maxUrgentBytes; urgentBytes += sizeBytes {
		index := slices.IndexFunc(q.order, func(group *bulkGroup) bool { return group.smallCount > 0 })
		if index < 0 {
			break
		}
		batch, sizeBytes = q.takeFrom(index, batch)
	}
	for ; allowanceBytes > 0 && len(q.order) > 0; allowanceBytes -= sizeBytes {
		batch, sizeBytes = q.takeFrom(0, batch)
	}
	return batch
}

// takeFrom takes the first bulk write of q.order[index], and the small writes behind it.
func (q *bulkQueue) takeFrom(index int, batch []*Write) (_ []*Write, sizeBytes int64) {
	group := q.order[index]
	q.order = slices.Delete(q.order, index, index+1)
	if index == 0 {
		q.virtualTime = group.finishTag
	}
	first, count := group.writes[0], 1
	for count < len(group.writes) && !group.writes[count].isBulk() {
		count++
	}
	batch = append(batch, group.writes[:count]...)
	clear(group.writes[:count])
	group.writes, group.smallCount = group.writes[count:], group.smallCount-(count-1)
	if len(group.writes) == 0 {
		delete(q.groups, first.groupID)
	} else {
		q.insert(group)
	}
	q.sizeBytes -= int64(first.sizeBytes)
	return batch, int64(first.sizeBytes)
}
