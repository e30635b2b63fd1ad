package costs

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	probeInterval   = 500 * time.Microsecond
	probeGroupCount = 50
	probeBytes      = 256
)

// backlog describes the inline records that a node lacks.
type backlog struct {
	name                                 string
	groupCount, recordCount, recordBytes int
	isWiped                              bool
}

// BenchmarkCatchUp measures small writes to other groups while a node catches up
// or is rebuilt from inline records, and while 32 clients read those records.
func BenchmarkCatchUp(b *testing.B) {
	for _, missed := range []backlog{
		{name: "missed", groupCount: 500, recordCount: 128 << 10, recordBytes: 16 << 10},
		{name: "missed-one-group", groupCount: 1, recordCount: 64 << 10, recordBytes: 16 << 10},
		{name: "wiped", groupCount: 500, recordCount: 20_000_000, recordBytes: lineBytes, isWiped: true},
	} {
		b.Run(missed.name, func(b *testing.B) { startFixture(b).measureCatchUp(missed) })
	}
}

// BenchmarkManyGroupsCatchUp measures small writes to other groups while a restarted node fetches one record of each group.
func BenchmarkManyGroupsCatchUp(b *testing.B) {
	f := startFixture(b)
	all, node := f.createGroups(generateGroupNames(probeGroupCount+int(100_000**scale))), f.cluster.Nodes[2]
	probed, groups := all[:probeGroupCount], all[probeGroupCount:]
	f.appendToEach(all)
	require.NoError(f, node.Kill())
	f.appendToEach(groups)
	f.appendToEach(probed)
	f.probeDuring("idle", probed, func() { time.Sleep(3 * time.Second) })
	f.probeDuring("catch-up", probed, func() {
		require.NoError(f, node.Restart(f.Context()))
		for index := 0; index < len(groups); index += 100 {
			f.waitForOffset(groups[index], node, 2)
		}
	})
	f.ReportMetric(0, "ns/op")
}

func (f fixture) measureCatchUp(missed backlog) {
	names, node := generateGroupNames(probeGroupCount+missed.groupCount), f.cluster.Nodes[2]
	all := f.createGroups(names)
	f.appendToEach(all)
	// The probes have their own connections, so that they do not queue behind the readers' pages.
	probed, err := f.newClient().OpenGroups(f.Context(), names[:probeGroupCount])
	require.NoError(f, err)
	groups := all[probeGroupCount:]
	if !missed.isWiped {
		require.NoError(f, node.Kill())
	}
	nextOffset := 1 + f.appendBacklog(groups, missed)
	if missed.isWiped {
		require.NoError(f, node.Wipe())
	}
	f.appendToEach(probed)
	f.probeDuring("idle", probed, func() { time.Sleep(3 * time.Second) })
	f.probeDuring("catch-up", probed, func() {
		require.NoError(f, node.Restart(f.Context()))
		for _, group := range groups {
			f.waitForOffset(group, node, nextOffset)
		}
	})
	f.ReportMetric(f.getMaxMiB((*api.NodeStatus).GetMaxRssBytes), "peak-rss-MiB")
	f.probeDuring("read", probed, func() {
		const readerCount = 32
		f.runParallel(readerCount, func(reader int) error {
			for index := reader; index < len(groups); index += readerCount {
				f.readAll(groups[index], nextOffset, client.ReadOptions{})
			}
			return nil
		})
	})
	f.ReportMetric(0, "ns/op")
}

// appendBacklog appends incompressible records in batches of about 16 KiB, and returns their count in each group.
func (f fixture) appendBacklog(groups []*client.Group, missed backlog) int {
	const writerCount = 64
	batchRecordCount := max(16<<10/missed.recordBytes, 1)
	batchCount := max(int(float64(missed.recordCount)**scale)/batchRecordCount/len(groups), 1)
	f.runParallel(writerCount, func(writer int) error {
		random := rand.NewChaCha8([32]byte{byte(writer)})
		for index := writer; index < batchCount*len(groups); index += writerCount {
			data := make([]byte, batchRecordCount*missed.recordBytes)
			_, _ = random.Read(data) // It never fails.
			var records []*api.NewRecord
			for record := range slices.Chunk(data, missed.recordBytes) {
				records = append(records, &api.NewRecord{Data: record})
			}
			if _, err := groups[index%len(groups)].AppendBatch(f.Context(), records); err != nil {
				return err
			}
		}
		return nil
	})
	return batchCount * batchRecordCount
}

func (f fixture) waitForOffset(group *client.Group, node *devcluster.Node, nextOffset int) {
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
		ctx, cancel := context.WithTimeout(f.Context(), time.Second)
		status, err := group.GetStatus(ctx, client.ReadOptions{Follower: true, Address: node.Address})
		cancel()
		if status.GetNextOffset() >= uint64(nextOffset) {
			return
		}
		require.True(f, time.Now().Before(deadline), "group %s has not caught up: %v", group.Name(), err)
	}
}

// probeDuring reports how long operation takes, and the latency of open-loop appends meanwhile. A failed one counts as infinite.
func (f fixture) probeDuring(name string, groups []*client.Group, operation func()) {
	var mutex sync.Mutex
	var latenciesMs []float64
	var pending sync.WaitGroup
	ctx, stop := context.WithCancel(f.Context())
	defer stop()
	startTime, data := time.Now(), generateData(probeBytes)
	pending.Go(func() {
		for index := 0; ctx.Err() == nil; index++ {
			sendTime := startTime.Add(time.Duration(index) * probeInterval)
			time.Sleep(time.Until(sendTime))
			pending.Add(1)
			groups[index%len(groups)].AppendAsync(f.Context(), data, func(_ client.AppendResult, err error) {
				defer pending.Done()
				latencyMs := time.Since(sendTime).Seconds() * 1000
				if err != nil {
					latencyMs = math.Inf(1)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latenciesMs = append(latenciesMs, latencyMs)
			})
		}
	})
	operation()
	f.ReportMetric(time.Since(startTime).Seconds(), name+"-s")
	stop()
	pending.Wait()
	slices.Sort(latenciesMs)
	for _, percentile := range []float64{99, 99.9} {
		f.ReportMetric(latenciesMs[int(float64(len(latenciesMs))*percentile/100)], fmt.Sprintf("%s-p%v-ms", name, percentile))
	}
}
