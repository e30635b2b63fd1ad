package logstore

import (
	"context"
	"flag"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

var (
	keptRecordCount = flag.Int("kept.records", 2_000_000, "records that BenchmarkKeptLog stores, one in each entry")
	keptRecordBytes = flag.Int("kept.size", 256, "bytes of each record of BenchmarkKeptLog")
	keptGroupCount  = flag.Int("kept.groups", 2000, "groups of BenchmarkKeptLog, whose traffic is Zipf(1.1)")
)

const (
	keptShardCount    = 8
	keptReadDuration  = time.Second
	keptReclaimLimit  = 30 * time.Second
	keptBacklogBytes  = 32 << 20
	keptRecordsInTurn = 1024
)

// keptStore is one store on the real disk. Entry N of a group holds the record with offset N-2.
type keptStore struct {
	b         *testing.B
	directory string
	files     *sidestore.Store
	store     *Store
	// logs[i] is the log of group i+1, so the first ones are the longest.
	logs []*Log
}

// BenchmarkKeptLog measures a store whose logs are kept. Run it with -benchtime 1x.
func BenchmarkKeptLog(b *testing.B) {
	for b.Loop() {
		k := &keptStore{b: b, directory: b.TempDir()}
		k.open()
		k.measureFill()
		k.measureRestart()
		k.measureColdReads(1, "cold1")
		k.measureColdReads(32, "cold32")
		k.measureSequentialReads(k.logs, "rebuild-hot")
		k.measureSequentialReads(k.logs[len(k.logs)/10:], "rebuild-quiet")
		k.measureTruncation(2, "truncate-half")
		k.measureTruncation(1, "truncate-rest")
		k.close()
	}
}

// reportMetric also prints the figure at once under -v, since a large run takes minutes.
func (k *keptStore) reportMetric(value float64, unit string) {
	k.b.ReportMetric(value, unit)
	if testing.Verbose() {
		k.b.Logf("%.3f %s", value, unit)
	}
}

func (k *keptStore) open() {
	var err error
	k.files, err = sidestore.Open(sidestore.Config{FS: vfs.Default, Directory: k.directory})
	require.NoError(k.b, err)
	k.store, err = Open(Config{
		FS: k.files.MainStoreFS(), Directory: k.directory, Files: k.files, BootID: rand.Uint64(),
		Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(k.b, err)
	contents, err := k.store.Recover()
	require.NoError(k.b, err)
	k.logs = nil
	for _, replica := range contents.Replicas {
		k.logs = append(k.logs, replica.Log)
	}
}

func (k *keptStore) close() {
	require.NoError(k.b, k.store.Close())
	require.NoError(k.b, k.files.Close())
}

// fillKeptRecord writes incompressible bytes that depend only on groupID and index.
func fillKeptRecord(record []byte, groupID, index uint64) {
	var source rand.PCG
	source.Seed(groupID, index)
	for offset := 0; offset < len(record); offset += 8 {
		var word [8]byte
		copy(record[offset:], appendUint64s(word[:0], source.Uint64()))
	}
}

func (k *keptStore) measureFill() {
	var creations []*Write
	for groupID := range uint64(*keptGroupCount) {
		log := k.store.NewLog(groupID+1, 1)
		log.Restore(Position{Index: 1, Term: 1}, makeCheckpoint(1))
		k.logs, creations = append(k.logs, log), append(creations, log.TakeWrite())
	}
	require.NoError(k.b, k.store.Commit(creations...))
	startTime, startWrittenBytes, writer := time.Now(), k.getWrittenBytes(), NewWriter(k.store)
	var shards errgroup.Group
	for shard := range keptShardCount {
		shards.Go(func() error { return k.fillShard(writer, shard) })
	}
	require.NoError(k.b, shards.Wait())
	require.NoError(k.b, writer.Commit(k.b.Context(), &Write{}))
	writer.Close()
	recordCount := float64(*keptRecordCount)
	k.reportMetric(recordCount/time.Since(startTime).Seconds(), "fill-records/s")
	k.reportMetric(float64(k.getWrittenBytes()-startWrittenBytes)/recordCount, "written-B/record")
	k.reportMetric(float64(k.measureAllocatedBytes())/recordCount, "stored-B/record")
}

// fillShard appends the records of its groups. All shards draw the same sequence of groups.
func (k *keptStore) fillShard(writer *Writer, shard int) error {
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.1, 1, uint64(len(k.logs)-1))
	record, batch := make([]byte, *keptRecordBytes), &pb.Batch{RecordCount: 1, InlineBytes: uint64(*keptRecordBytes)}
	body := &pb.Entry{Batches: []*pb.Batch{batch}}
	var writes []*Write
	for number := range *keptRecordCount {
		if logIndex := int(zipf.Uint64()); logIndex%keptShardCount == shard {
			log := k.logs[logIndex]
			index := log.GetLast().Index + 1
			fillKeptRecord(record, log.GroupID(), index)
			batch.Records = pb.AppendRecord(batch.Records[:0], nil, record)
			data, err := body.MarshalVT()
			if err == nil {
				err = log.Append([]RaftEntry{{Index: index, Term: 1, Data: data}})
			}
			if err != nil {
				return err
			}
			writes = append(writes, log.TakeWrite())
			log.Evict(index) // Nothing reads before the final commit.
		}
		if number%keptRecordsInTurn == 0 {
			writer.Submit(writes...)
			writes = writes[:0]
			for writer.GetQueuedBytes() > keptBacklogBytes && k.store.getFailure() == nil {
				time.Sleep(200 * time.Microsecond)
			}
		}
	}
	writer.Submit(writes...)
	return k.store.getFailure()
}

func (k *keptStore) measureRestart() {
	k.close()
	k.dropPageCache()
	startTime := time.Now()
	k.open()
	k.reportMetric(time.Since(startTime).Seconds(), "restart-s")
	require.Len(k.b, k.logs, *keptGroupCount)
	require.EqualValues(k.b, *keptRecordCount**keptRecordBytes, k.sumLiveBytes())
	debug.FreeOSMemory()
	status, err := k.getProcess().NewStatus()
	require.NoError(k.b, err)
	k.reportMetric(float64(status.RssAnon)/(1<<20), "restart-RSS-MiB")
}

// readRecords checks the records of the entries from first through last.
func (k *keptStore) readRecords(groupID, first, last uint64) error {
	expected, matchCount := make([]byte, *keptRecordBytes), uint64(0)
	err := k.store.VisitRecords(groupID, first, last, 0, func(entry *Entry, record Record) bool {
		if fillKeptRecord(expected, groupID, entry.Index); slices.Equal(expected, record.Data) && record.Offset == entry.Index-2 {
			matchCount++
		}
		return true
	})
	if err == nil && matchCount != last+1-first {
		err = fmt.Errorf("entries [%d, %d] of group %d have %d correct records", first, last, groupID, matchCount)
	}
	return err
}

// measureColdReads finds and reads single records at random offsets of random groups.
func (k *keptStore) measureColdReads(readerCount int, name string) {
	k.dropPageCache()
	latencies, startTime := make([][]time.Duration, readerCount), time.Now()
	var readers errgroup.Group
	for reader := range readerCount {
		readers.Go(func() error {
			random := rand.New(rand.NewPCG(uint64(readerCount), uint64(reader)))
			for readTime := time.Now(); readTime.Sub(startTime) < keptReadDuration; readTime = time.Now() {
				log := k.logs[random.IntN(len(k.logs))]
				if log.GetLast().NextOffset == 0 {
					continue
				}
				previous, err := k.store.FindOffset(log.GroupID(), log.GetBase(), log.GetLast(), random.Uint64N(log.GetLast().NextOffset))
				if err == nil {
					err = k.readRecords(log.GroupID(), previous.Index+1, previous.Index+1)
				}
				if err != nil {
					return err
				}
				latencies[reader] = append(latencies[reader], time.Since(readTime))
			}
			return nil
		})
	}
	require.NoError(k.b, readers.Wait())
	sorted := slices.Sorted(slices.Values(slices.Concat(latencies...)))
	k.reportMetric(float64(len(sorted))/time.Since(startTime).Seconds(), name+"-reads/s")
	k.reportMetric(sorted[len(sorted)/2].Seconds()*1000, name+"-p50-ms")
	k.reportMetric(sorted[len(sorted)*99/100].Seconds()*1000, name+"-p99-ms")
}

// measureSequentialReads reads logs from their start, four at a time and in pieces of 1 MiB, as a rebuild does.
func (k *keptStore) measureSequentialReads(logs []*Log, name string) {
	k.dropPageCache()
	startTime, pieceEntryCount := time.Now(), uint64(max(1, (1<<20) / *keptRecordBytes))
	var readCount atomic.Uint64
	var readers errgroup.Group
	readers.SetLimit(4)
	for _, log := range logs {
		readers.Go(func() (err error) {
			for first := uint64(2); err == nil && first <= log.GetLast().Index && time.Since(startTime) < 2*keptReadDuration; first += pieceEntryCount {
				last := min(first+pieceEntryCount-1, log.GetLast().Index)
				err = k.readRecords(log.GroupID(), first, last)
				readCount.Add(last + 1 - first)
			}
			return err
		})
	}
	require.NoError(k.b, readers.Wait())
	k.reportMetric(float64(readCount.Load())*float64(*keptRecordBytes)/(1<<20)/time.Since(startTime).Seconds(), name+"-MiB/s")
}

// measureTruncation drops 1/divisor of every log, and waits until the unreclaimed bytes are
// at most 256 MiB or a quarter of the remaining ones. It gives up after keptReclaimLimit.
func (k *keptStore) measureTruncation(divisor uint64, name string) {
	remainingBytes := k.measureAllocatedBytes() / int64(divisor) * int64(divisor-1)
	maxBytes := remainingBytes + max(256<<20, remainingBytes/4)
	compactor, writer := NewCompactor(k.store, k.sumLiveBytes()), NewWriter(k.store)
	defer writer.Close()
	startTime, startWrittenBytes := time.Now(), k.getWrittenBytes()
	for _, log := range k.logs {
		index := log.GetBase().Index + (log.GetLast().Index-log.GetBase().Index)/divisor
		require.NoError(k.b, log.Truncate(&pb.Truncation{BeforeOffset: index - 1, ThroughIndex: index}, makeCheckpoint(index)))
		writer.Submit(log.TakeWrite())
	}
	require.NoError(k.b, writer.Commit(k.b.Context(), &Write{}))
	k.reportMetric(time.Since(startTime).Seconds(), name+"-commit-s")
	ctx, cancel := context.WithTimeout(k.b.Context(), keptReclaimLimit)
	defer cancel()
	for k.measureAllocatedBytes() > maxBytes && wakeup.Sleep(ctx, CompactorInterval/10) {
		if err := compactor.CompactIfDue(ctx, k.sumLiveBytes()); ctx.Err() == nil {
			require.NoError(k.b, err)
		}
	}
	k.reportMetric(time.Since(startTime).Seconds(), name+"-free-s")
	k.reportMetric(float64(k.getWrittenBytes()-startWrittenBytes)/(1<<20), name+"-written-MiB")
	k.reportMetric(float64(k.measureAllocatedBytes())/(1<<20), name+"-stored-MiB")
	for _, log := range k.logs {
		first := log.GetBase().Index + 1
		require.NoError(k.b, k.readRecords(log.GroupID(), first, min(first, log.GetLast().Index)))
	}
}

func (k *keptStore) sumLiveBytes() (sizeBytes int64) {
	for _, log := range k.logs {
		sizeBytes += int64(log.GetSize().InlineBytes)
	}
	return sizeBytes
}

func (k *keptStore) getProcess() procfs.Proc {
	process, err := procfs.Self()
	require.NoError(k.b, err)
	return process
}

func (k *keptStore) getWrittenBytes() int64 {
	counters, err := k.getProcess().IO()
	require.NoError(k.b, err)
	return int64(counters.WriteBytes) - counters.CancelledWriteBytes
}

// visitFiles visits the main store's files, except those that are deleted meanwhile.
func (k *keptStore) visitFiles(visit func(path string, info fs.FileInfo)) {
	_ = filepath.Walk(filepath.Join(k.directory, DirectoryName), func(path string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			visit(path, info)
		}
		return nil
	})
}

func (k *keptStore) measureAllocatedBytes() (sizeBytes int64) {
	k.visitFiles(func(_ string, info fs.FileInfo) { sizeBytes += info.Sys().(*syscall.Stat_t).Blocks * 512 })
	return sizeBytes
}

func (k *keptStore) dropPageCache() {
	k.visitFiles(func(path string, _ fs.FileInfo) {
		if file, err := os.Open(path); err == nil {
			require.NoError(k.b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
			require.NoError(k.b, file.Close())
		}
	})
}
