package node

import (
	"math"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// snapshotKeyCount needs several pieces.
const snapshotKeyCount = 10_000

// appendMany appends count empty records, each with the options for its number.
func (g testGroup) appendMany(count int, makeOptions func(number int) *api.AppendOptions) (duplicateCount int64) {
	const windowCount = 10_000
	var pending sync.WaitGroup
	var duplicates atomic.Int64
	leader := g.getLeader()
	for number := range count {
		pending.Add(1)
		leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: makeOptions(number)}, func(response *api.AppendResponse) {
			assert.Nil(g.t, response.Error)
			if response.Duplicate {
				duplicates.Add(1)
			}
			pending.Done()
		})
		if number%windowCount == 0 {
			pending.Wait()
		}
	}
	pending.Wait()
	return duplicates.Load()
}

func (g testGroup) appendKeys(first, count int) (duplicateCount int64) {
	return g.appendMany(count, func(number int) *api.AppendOptions {
		return &api.AppendOptions{IdempotencyKey: strconv.Itoa(first + number)}
	})
}

func (g testGroup) truncateAll() {
	_, status := g.findLeader()
	g.truncateBefore(status.NextOffset)
}

func (g testGroup) waitUntilCaughtUp(n *testNode) {
	g.t.Helper()
	_, expected := g.findLeader()
	waitUntil(g.t, n.options.Address+" has caught up", func() bool {
		summary, _ := n.GetReplica(g.t.Context(), g.id)
		return summary.GetNextOffset() >= expected.NextOffset
	})
}

func (g testGroup) countStoredKeys(n *testNode) (keyCount int) {
	require.NoError(g.t, n.store.VisitKeys(g.id, 0, math.MaxUint64, func(*pb.KeyRecord) bool {
		keyCount++
		return true
	}))
	return keyCount
}

// countingConn counts the bytes that pass in both directions.
type countingConn struct {
	net.Conn
	totalBytes *atomic.Int64
}

func (c countingConn) Read(buffer []byte) (int, error) {
	readBytes, err := c.Conn.Read(buffer)
	c.totalBytes.Add(int64(readBytes))
	return readBytes, err
}

func (c countingConn) Write(buffer []byte) (int, error) {
	c.totalBytes.Add(int64(len(buffer)))
	return c.Conn.Write(buffer)
}

func TestSnapshotTrafficFollowsTheMissingKeys(t *testing.T) {
	t.Parallel()
	var totalBytes atomic.Int64
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		measureSnapshot := func(firstKey, keyCount int) (sizeBytes int64) {
			follower.stop()
			g.appendKeys(firstKey, keyCount)
			g.truncateAll()
			synctest.Wait()
			totalBytes.Store(0)
			follower.start()
			g.waitUntilCaughtUp(follower)
			return totalBytes.Load()
		}
		allBytes, fewBytes := measureSnapshot(0, snapshotKeyCount), measureSnapshot(snapshotKeyCount, 10)
		require.Less(t, fewBytes, allBytes/20)
		g.moveLeader(follower)
		require.EqualValues(t, snapshotKeyCount+10, g.appendKeys(0, snapshotKeyCount+10))
	}, func(n *testNode) {
		n.wrapConn = func(accepted net.Conn) net.Conn { return countingConn{accepted, &totalBytes} }
	})
}

func TestSnapshotWithMoreKeyBytesThanAFrame(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		const keyCount, digestBytes = 1100, 64 << 10
		g, leader, follower := c.createGroup(), c.nodes[0], c.nodes[2]
		follower.stop()
		// Long digests stand in for the million keys that reach this size otherwise.
		digest := []byte(strings.Repeat("d", digestBytes))
		for number := range keyCount {
			proposal, err := leader.prepareAppend(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: &api.AppendOptions{IdempotencyKey: strconv.Itoa(number)}})
			require.NoError(t, err)
			proposal.Batch.Digest = digest
			_, err = leader.submitAppend(t.Context(), proposal, 0)
			require.NoError(t, err)
		}
		g.truncateAll()
		follower.start()
		g.waitUntilCaughtUp(follower)
		g.moveLeader(follower)
		require.True(t, g.hasKey("0") && g.hasKey(strconv.Itoa(keyCount-1)))
	})
}

func TestSnapshotCarriesAProducerTableOfSeveralPieces(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		const producerCount, appendCount = 1000, 20_000
		g, follower := c.createGroup(), c.nodes[2]
		makeOptions := func(number int) *api.AppendOptions {
			return &api.AppendOptions{Producer: &api.Producer{Id: uint64(1 + number%producerCount), Sequence: uint64(1 + number/producerCount), MinSequence: 1}}
		}
		follower.stop()
		g.appendMany(appendCount, makeOptions)
		g.truncateAll()
		follower.start()
		g.moveLeader(follower)
		require.EqualValues(t, appendCount, g.appendMany(appendCount, makeOptions))
	})
}

func TestCloneDuringASnapshotHasTheFormerKeys(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, survivor := c.createGroup(), c.nodes[2]
		g.appendKeys(0, 2*cloneWriteItemCount)
		g.waitUntilCaughtUp(survivor)
		survivor.stop()
		g.appendKeys(2*cloneWriteItemCount, snapshotKeyCount)
		g.truncateAll()
		c.isolateNode(survivor)
		survivor.start()
		survivor.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, PathPattern: "db/*", Delay: 4 * pollInterval}}})
		c.network.Heal()
		waitUntil(t, "keys are staged", func() bool { return g.countStoredKeys(survivor) > 2*cloneWriteItemCount })
		c.isolateNode(survivor)

		clone, summary, err := g.cloneReplica(survivor)
		require.NoError(t, err)
		require.EqualValues(t, 2*cloneWriteItemCount, summary.NextOffset)
		require.Equal(t, 2*cloneWriteItemCount, clone.countStoredKeys(survivor))
		require.True(t, clone.hasKey("0"))
		require.False(t, clone.hasKey(strconv.Itoa(2*cloneWriteItemCount)))
	})
}

func TestTruncationEndsARunningFetch(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, follower := c.createGroup(), c.nodes[2]
		follower.stop()
		g.appendRecords(generateData(1, 16<<20))
		c.isolateNode(follower)
		follower.start()
		follower.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "side/*", Delay: 500 * time.Millisecond}}})
		c.network.Heal()
		waitUntil(t, "the fetch has started", func() bool { return len(follower.listSideFiles()) > 0 })
		g.truncateBefore(1)
		time.Sleep(10 * replica.TickInterval)
		for _, n := range c.nodes {
			require.Empty(t, n.listSideFiles(), n.options.Address)
		}
	})
}
