package bench

import (
	"context"
	"crypto/rand"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/tools/bench/workload"
)

const (
	importTimeout = 2 * time.Minute
	// replicaPollTimeout is the wait for one replica before its health is checked again.
	replicaPollTimeout = 500 * time.Millisecond
)

// heldSource stops the group's truncation when the last byte is sent. The
// import cannot commit earlier, so it stays until every replica has it, and a
// slow upload does not hold back the truncation of a busy group.
type heldSource struct {
	*workload.Import
	getHold        func() *uint64
	setStoredBytes func(int64)
}

func (s heldSource) recordProgress(_ int, sentBytes int64) {
	s.setStoredBytes(sentBytes)
	if s.MarkSent(sentBytes); sentBytes >= s.SizeBytes {
		s.getHold()
	}
}

// progressReader calls onProgress, unless it is nil, as client.Import does.
type progressReader struct {
	workload.Record
	onProgress func(int, int64)
}

func (r progressReader) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := r.Record.ReadAt(buffer, offset)
	if r.onProgress != nil {
		r.onProgress(0, offset+int64(count))
	}
	return count, err
}

// importRecord sends record as `sidelog import` sends a file. Its name is random, so no run repeats another's.
func (d *driver) importRecord(ctx context.Context, g *group, record workload.Record, onProgress func(int, int64)) (offsetRange, error) {
	g.possibleCount.Add(1)
	if d.clusterVersion < pb.ClusterVersion5 { // Import would wait for an upgrade. The earlier releases' benchmarks uploaded too.
		result, err := g.Upload(ctx, progressReader{record, onProgress}, record.SizeBytes)
		d.checks.recordError(g, g.recordAppend(result.Offset, record.ID, err))
		return offsetRange{result.Offset, result.Offset + 1}, err
	}
	file := client.ImportFile{Group: g.Group, Name: rand.Text(), Source: record, SizeBytes: record.SizeBytes}
	results, err := d.client.Import(ctx, []client.ImportFile{file}, client.ImportOptions{JobID: "bench", OnProgress: onProgress})
	var offset uint64
	if len(results) > 0 {
		offset, err = results[0].Offset, results[0].Err
	}
	d.checks.recordError(g, g.recordAppend(offset, record.ID, err))
	return offsetRange{offset, offset + 1}, err
}

// Import implements workload.Target.
func (d *driver) Import(ctx context.Context, payload *workload.Import) error {
	g := d.getGroup(payload.Group)
	releaseBudget, err := d.budget.reserve(ctx, g.GetRoute().GetReplicas(), payload.SizeBytes)
	if err != nil {
		return err
	}
	// An import that waits for its turn occupies nothing yet.
	setStoredBytes := d.footprint.addImport(len(g.GetRoute().GetReplicas()))
	releaseSpace := func() {
		setStoredBytes(0)
		releaseBudget()
	}
	payload.Begin()
	source := heldSource{payload, sync.OnceValue(g.addHold), setStoredBytes}
	uploadContext, cancel := context.WithTimeout(ctx, importTimeout)
	defer cancel()
	offsets, err := d.sendImport(uploadContext, g, source)
	if err != nil {
		g.removeHold(source.getHold())
		releaseSpace()
		return err
	}
	setStoredBytes(payload.SizeBytes)
	g.addImport(offsets.to-1, releaseSpace)
	d.tasks.Go(func() {
		d.followImport(ctx, g, payload, offsets)
		for _, consumer := range d.nodeConsumers {
			_ = os.Remove(consumer.getPath(g, offsets.from)) // Only the replicas' consumers have it.
		}
		g.removeHold(source.getHold())
	})
	return nil
}

// offsetRange is the offsets [from, to).
type offsetRange struct{ from, to uint64 }

// sendImport appends the payload as one record or one batch, and updates the ledger.
func (d *driver) sendImport(ctx context.Context, g *group, source heldSource) (offsetRange, error) {
	if d.config.BatchRecordBytes == 0 {
		return d.importRecord(ctx, g, source.Record, source.recordProgress)
	}
	source.getHold()
	return d.appendBatch(ctx, g, source.Split(d.config.BatchRecordBytes))
}

func (d *driver) appendBatch(ctx context.Context, g *group, records []workload.Record) (offsetRange, error) {
	var sizeBytes int64
	for _, record := range records {
		sizeBytes += record.SizeBytes
	}
	buffer := codec.Pool{}.Get(int(sizeBytes))
	defer codec.Pool{}.Put(buffer)
	batch, data := make([]*api.NewRecord, len(records)), *buffer
	for index, record := range records {
		batch[index], data = &api.NewRecord{Data: data[:record.SizeBytes]}, data[record.SizeBytes:]
		record.Fill(batch[index].Data, 0)
	}
	g.possibleCount.Add(int64(len(records)))
	result, err := g.AppendBatch(ctx, batch)
	for index, record := range records {
		d.checks.recordError(g, g.recordAppend(result.Offset+uint64(index), record.ID, err))
	}
	return offsetRange{result.Offset, result.Offset + uint64(len(records))}, err
}

// followImport returns when the acknowledged import may be truncated.
func (d *driver) followImport(ctx context.Context, g *group, payload *workload.Import, offsets offsetRange) {
	var downloads sync.WaitGroup
	defer downloads.Wait()
	for _, slots := range d.consumerSlots {
		downloads.Go(func() { d.consumeImport(ctx, slots, g, offsets, payload.SizeBytes) })
	}
	downloads.Go(func() { d.consumeSlowly(ctx, g, offsets, payload.SizeBytes) })
	startTime := time.Now()
	readTimes := d.waitForReplicas(ctx, g, offsets.to-1)
	endTime := time.Now() // After a timeout or the end of the load, the lag is a lower bound.
	if len(readTimes) > 0 {
		// The time that it took to notice a dead replica is not the cluster's.
		endTime = slices.MaxFunc(readTimes, time.Time.Compare)
		payload.MarkReplicated(len(readTimes), endTime)
	} else if ctx.Err() == nil {
		d.checks.update(func(checks *Checks) { checks.UnreplicatedImportCount++ })
	}
	payload.RecordReplicaLag(startTime, endTime)
	retainedUntil := time.Now().Add(d.config.Retention)
	if isReadBack := isSelected(int(payload.ID), d.config.ReadBackShare); isReadBack && d.config.NodeConsumers != "" {
		d.checks.recordError(g, d.checkSavedFile(g, offsets.from, payload.SizeBytes))
	} else if isReadBack {
		_ = d.downloadImport(ctx, g, offsets) // It has recorded the error.
	}
	workload.SleepUntil(ctx, retainedUntil)
}

// waitForReplicas waits until a majority and all healthy replicas hold the
// record at offset, and their node consumers too. It returns when each of them did, or nil after a timeout.
// A replica's log holds a reference only if its payload is synced there (I4),
// so a follower read is proof.
func (d *driver) waitForReplicas(ctx context.Context, g *group, offset uint64) []time.Time {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	var mutex sync.Mutex
	readTimes := map[string]time.Time{}
	listPending := func(replicas []string) []string {
		return slices.DeleteFunc(slices.Clone(replicas), func(address string) bool {
			return !readTimes[address].IsZero() || !d.monitor.isHealthy(address)
		})
	}
	for replicas := g.GetRoute().GetReplicas(); ; {
		retryTime := time.Now().Add(replicaPollTimeout)
		var reads sync.WaitGroup
		for _, address := range listPending(replicas) {
			reads.Go(func() {
				if hasRecord(ctx, g, address, offset) && d.saveOnNode(ctx, g, address, offset) {
					mutex.Lock()
					defer mutex.Unlock()
					readTimes[address] = time.Now()
				}
			})
		}
		reads.Wait()
		if len(listPending(replicas)) == 0 && len(readTimes) > len(replicas)/2 {
			return slices.Collect(maps.Values(readTimes))
		}
		if !workload.SleepUntil(ctx, retryTime) {
			return nil
		}
		d.monitor.refreshLiveness(ctx)
		if status, err := g.GetStatus(ctx, client.ReadOptions{}); err == nil {
			replicas = status.Replicas
		}
	}
}

func hasRecord(ctx context.Context, g *group, address string, offset uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, replicaPollTimeout)
	defer cancel()
	// The read starts behind the record, whose inline data would add to the load.
	page, err := g.Read(ctx, offset+1, client.ReadOptions{Follower: true, Address: address, MinOffset: offset + 1, MaxRecords: 1})
	return err == nil && page.NextOffset > offset
}
