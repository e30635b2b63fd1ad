package node

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
	"github.com/milvale/sidelog/internal/wakeup"
)

// requireStableFirstOffset checks the first offset after several rounds of retention.
func (g testGroup) requireStableFirstOffset(expected uint64) {
	g.t.Helper()
	time.Sleep(5 * retentionInterval)
	require.Equal(g.t, expected, g.getFirstOffset())
}

func repeatRecord(count, sizeBytes int) [][]byte {
	return slices.Repeat([][]byte{generateData(1, sizeBytes)}, count)
}

func TestRetentionOfConsumedRecords(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{TruncateConsumed: true})
		g.appendRecords(repeatRecord(10, 100)...)
		g.requireStableFirstOffset(0)
		g.setCursor("slow", 2)
		g.setCursor("fast", 8)
		g.requireStableFirstOffset(2)
		g.appendWithOptions([]byte("state"), &api.AppendOptions{SnapshotCoversBefore: new(uint64(5))})
		g.setCursor("slow", 7)
		g.requireStableFirstOffset(5)
		g.appendWithOptions([]byte("state"), &api.AppendOptions{SnapshotCoversBefore: new(uint64(11))})
		g.requireStableFirstOffset(7)
	})
}

func TestByteLimitRefusesAppends(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxBytes: payloadBytes + 100})
		g.appendRecords(generateData(1, payloadBytes), generateData(2, 100))
		for _, sizeBytes := range []int{1, payloadBytes} {
			_, err := g.tryAppend(generateData(3, sizeBytes), nil)
			requireCode(t, api.Code_CODE_RETENTION_LIMIT, err)
		}
		g.requireStableFirstOffset(0)
		g.truncateBefore(1)
		g.appendRecords(generateData(3, payloadBytes))
		c.waitForSideFiles(1)
	})
}

func TestByteLimitDropsOldestRecords(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setCursor("overtaken", 0)
		g.setRetention(&api.Retention{MaxBytes: 2 * payloadBytes, DropOldest: true})
		g.appendRecords(repeatRecord(2, payloadBytes)...)
		g.requireStableFirstOffset(0)
		g.appendRecords([]byte("x"))
		g.requireStableFirstOffset(1)
		g.appendRecords(repeatRecord(3, payloadBytes)...)
		g.requireStableFirstOffset(4)
		c.waitForSideFiles(2)
		_, err := g.tryAppend(generateData(1, 2*payloadBytes+1), nil)
		requireCode(t, api.Code_CODE_RETENTION_LIMIT, err)
	})
}

func TestAgeLimitTruncatesIdleGroup(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxAgeMs: uint64(time.Minute.Milliseconds())})
		g.appendRecords([]byte("old"), generateData(1, payloadBytes))
		time.Sleep(40 * time.Second)
		g.appendRecords([]byte("new"))
		g.requireStableFirstOffset(0)
		c.nodes[0].stop()
		time.Sleep(20 * time.Second)
		g.requireStableFirstOffset(2)
		c.nodes[0].start()
		waitUntil(t, "the last record has expired", func() bool { return g.getFirstOffset() == 3 })
		c.waitForSideFiles(0)
	})
}

// serveDefaultRetention answers the nodes' reports in place of the meta leader, until stop is called.
func (c *testCluster) serveDefaultRetention(retention *api.Retention) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var reporters sync.WaitGroup
	for _, n := range c.nodes {
		reporters.Go(func() {
			for isRunning := true; isRunning; isRunning = wakeup.SleepUnlessNotified(ctx, time.Second, n.GetReportSignal()) {
				assert.NoError(c.t, n.ConfirmDefaultRetention(retention, time.Now()))
			}
		})
	}
	return func() {
		cancel()
		reporters.Wait()
	}
}

func TestDefaultRetentionSurvivesRestartAndCanBeOverridden(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		following, overriding := c.createGroup(), c.createGroup()
		overriding.setRetention(&api.Retention{})
		for _, g := range []testGroup{following, overriding} {
			g.appendRecords(repeatRecord(5, 100)...)
			g.requireStableFirstOffset(0)
		}
		retention := &api.Retention{MaxBytes: 200, DropOldest: true}
		stop := c.serveDefaultRetention(retention)
		following.requireStableFirstOffset(3)
		overriding.requireStableFirstOffset(0)
		stop()
		c.stopNodes()
		c.startNodes()
		overriding.setRetention(&api.Retention{UseClusterDefault: true})
		// The default may have been lifted while the nodes were down.
		_, err := overriding.tryAppend(generateData(1, 201), nil)
		requireCode(t, api.Code_CODE_UNAVAILABLE, err)
		overriding.requireStableFirstOffset(0)
		stop = c.serveDefaultRetention(retention)
		overriding.requireStableFirstOffset(3)
		_, err = overriding.tryAppend(generateData(1, 201), nil)
		requireCode(t, api.Code_CODE_RETENTION_LIMIT, err)
		// Or right after the last answer of the meta group.
		stop()
		time.Sleep(time.Millisecond)
		overriding.appendRecords(repeatRecord(5, 100)...)
		overriding.requireStableFirstOffset(3)
	})
}

func TestDelayedAnswerOfTheMetaLeaderTruncatesNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		requestTime := time.Now()
		time.Sleep(time.Millisecond)
		g.appendRecords(repeatRecord(5, 100)...)
		for range 10 {
			for _, n := range c.nodes {
				require.NoError(t, n.ConfirmDefaultRetention(&api.Retention{MaxBytes: 200, DropOldest: true}, requestTime))
			}
			time.Sleep(retentionInterval / 2)
		}
		g.requireStableFirstOffset(0)
	})
}

func TestReadAfterReplacedDefaultIncludesProposedTruncation(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(repeatRecord(5, 100)...)
		leader := g.getLeader()
		setFollowerFaults := func(rules ...faultfs.Rule) {
			for _, n := range c.listOthers(leader) {
				n.setFaults(faultfs.Faults{Rules: rules})
			}
		}
		setFollowerFaults(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true})
		stop := c.serveDefaultRetention(&api.Retention{MaxBytes: 200, DropOldest: true})
		time.Sleep(retentionInterval + 100*time.Millisecond)
		stop()
		defer c.serveDefaultRetention(&api.Retention{})()
		time.Sleep(time.Millisecond)

		time.AfterFunc(200*time.Millisecond, func() { setFollowerFaults() })
		status, err := g.getStatus(leader, api.Consistency_CONSISTENCY_LEADER)
		g.requireStableFirstOffset(3)
		require.NoError(t, err)
		require.Equal(t, uint64(3), status.FirstOffset, "the replaced default truncated records that a later leader read had reported")
	})
}

func TestReadDoesNotWaitForATruncationByTheCurrentDefault(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.appendRecords(repeatRecord(5, 100)...)
		leader := g.getLeader()
		for _, n := range c.listOthers(leader) {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}}})
		}
		defer c.serveDefaultRetention(&api.Retention{MaxBytes: 200, DropOldest: true})()
		time.Sleep(retentionInterval + 100*time.Millisecond)

		time.AfterFunc(200*time.Millisecond, func() {
			for _, n := range c.listOthers(leader) {
				n.setFaults(faultfs.Faults{})
			}
		})
		status, err := g.getStatus(leader, api.Consistency_CONSISTENCY_LEADER)
		g.requireStableFirstOffset(3)
		require.NoError(t, err)
		require.Zero(t, status.FirstOffset)
	})
}

func (g testGroup) hasKey(key string) bool {
	g.t.Helper()
	response, err := g.getLeader().LookupKey(g.t.Context(), &api.LookupKeyRequest{GroupId: g.id, IdempotencyKey: key})
	require.NoError(g.t, err)
	return response.Result != nil
}

func TestKeysExpireAfterTheirLifetime(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		for _, key := range []string{"expired", "kept"} {
			g.appendWithOptions([]byte(key), &api.AppendOptions{IdempotencyKey: key})
			c.stopNodes()
			time.Sleep(keyLifetime * 2 / 3)
			c.startNodes()
		}
		time.Sleep(time.Minute + time.Second)
		require.True(t, g.hasKey("expired"), "one node's clock alone must not expire a key")
		g.appendRecords([]byte("advances the group's time"))
		g.requireRecordsOnAll(2, []byte("advances the group's time"))
		c.stopNodes()
		c.startNodes()
		waitUntil(t, "the key is pruned", func() bool { return !g.hasKey("expired") })
		require.True(t, g.hasKey("kept"))
		require.False(t, g.appendWithOptions([]byte("other bytes"), &api.AppendOptions{IdempotencyKey: "expired"}).Duplicate)
	})
}

// A new leader may not have applied the last policy yet.
func TestReplacedRetentionTruncatesNothing(t *testing.T) {
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		g.setRetention(&api.Retention{MaxAgeMs: uint64(time.Minute.Milliseconds())})
		g.appendRecords([]byte("kept"))
		g.setRetention(&api.Retention{})
		c.stopNodes()
		time.Sleep(2 * time.Minute)
		c.startNodes()
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Delay: retentionInterval * 3 / 5}}})
		}
		g.getLeader()
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{})
		}
		g.requireStableFirstOffset(0)
	})
}

func TestKeysBeyondTheCountLimitArePruned(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	runCluster(t, func(t *testing.T, c *testCluster) {
		const surplusCount, windowCount = 1000, 10_000
		g := c.createGroup()
		var pending sync.WaitGroup
		for number := range maxKeyCount + surplusCount {
			pending.Add(1)
			request := &api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: &api.AppendOptions{IdempotencyKey: strconv.Itoa(number)}}
			c.nodes[0].Append(request, func(response *api.AppendResponse) {
				assert.Nil(t, response.Error)
				pending.Done()
			})
			if number%windowCount == 0 {
				pending.Wait()
			}
		}
		pending.Wait()
		require.True(t, g.hasKey("0"))
		time.Sleep(time.Minute + time.Second)
		for _, n := range c.nodes {
			g.moveLeader(n)
			require.False(t, g.hasKey("0"))
			require.True(t, g.hasKey(strconv.Itoa(surplusCount)), "the oldest of the newest maxKeyCount keys")
		}
	})
}
