package node

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// checkReadBesidePendingWrite stalls every sync, sends one keyed append attemptCount times, and returns an error if read waits for the stall's end.
func (c *testCluster) checkReadBesidePendingWrite(attemptCount int, read func(testGroup, *testNode) error) error {
	const stallDuration = 500 * time.Millisecond
	g := c.createGroup()
	_, err := g.tryAppend([]byte("saved"), &api.AppendOptions{IdempotencyKey: "saved"})
	require.NoError(c.t, err)
	leader := g.getLeader()
	setFaults := func(rules ...faultfs.Rule) {
		for _, n := range c.nodes {
			n.setFaults(faultfs.Faults{Rules: rules})
		}
	}
	setFaults(faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true})
	var successCount atomic.Int64
	for attempt := range attemptCount {
		leader.Append(&api.AppendRequest{
			GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("pending")}}, Options: &api.AppendOptions{IdempotencyKey: "pending"},
		}, func(response *api.AppendResponse) {
			if response.Error == nil {
				successCount.Add(1)
			}
		})
		if attempt%1000 == 0 {
			time.Sleep(time.Millisecond)
		}
	}
	time.Sleep(10 * time.Millisecond)
	startTime := time.Now()
	time.AfterFunc(stallDuration, func() { setFaults() })
	err = read(g, leader)
	elapsed, earlyCount := time.Since(startTime), successCount.Load()
	time.Sleep(2 * stallDuration)
	require.NoError(c.t, err)
	if elapsed >= stallDuration {
		return fmt.Errorf("the read waited %v for the leader's pending write", elapsed)
	}
	require.Zero(c.t, earlyCount, "an attempt succeeded before its commit")
	require.EqualValues(c.t, attemptCount, successCount.Load())
	return nil
}

func TestKeysAreListedWhileTheLeaderCannotWrite(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		require.NoError(t, c.checkReadBesidePendingWrite(1, func(g testGroup, leader *testNode) error {
			page, err := leader.ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
			require.Len(t, page.GetKeys(), 1)
			return err
		}))
	})
}

func TestListedKeysIncludeThoseOfPendingWrites(t *testing.T) {
	t.Parallel()
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		_, err := g.tryAppend([]byte("stored"), &api.AppendOptions{IdempotencyKey: "stored"})
		require.NoError(t, err)
		time.Sleep(time.Second)
		leader, applied := g.getLeader(), make(chan struct{})
		defer leader.setFaults(faultfs.Faults{})
		// The callback runs in the turn that applies the entry, before the write of its key is submitted.
		leader.Append(&api.AppendRequest{
			GroupId: g.id, Records: []*api.NewRecord{{Data: []byte("pending")}}, Options: &api.AppendOptions{IdempotencyKey: "pending"},
		}, func(*api.AppendResponse) {
			leader.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationSync}, Stall: true}}})
			close(applied)
		})
		<-applied
		require.NoError(t, leader.store.VisitKeys(g.id, 1, 2, func(*pb.KeyRecord) bool {
			t.Error("the key with sequence 2 is already in the store")
			return true
		}))
		for _, test := range []struct {
			afterSequence, throughSequence uint64
			maxCount                       int
			expected                       []uint64
		}{{0, 2, 3, []uint64{1, 2}}, {0, 1, 3, []uint64{1}}, {1, 2, 3, []uint64{2}}, {2, 2, 3, nil}, {0, 2, 1, []uint64{1}}} {
			var sequences []uint64
			result := make(chan error, 1)
			go func() {
				result <- leader.VisitKeys(t.Context(), g.id, test.afterSequence, test.throughSequence, func(record *pb.KeyRecord) bool {
					sequences = append(sequences, record.Result.Sequence)
					return len(sequences) < test.maxCount
				})
			}()
			time.Sleep(10 * time.Millisecond)
			require.Len(t, result, 1, "VisitKeys waits for the pending write")
			require.NoError(t, <-result)
			require.Equal(t, test.expected, sequences, "%+v", test)
		}
	})
}

func TestLeaderReadPassesTheRepeatOfAPendingWrite(t *testing.T) {
	t.Parallel()
	// The last count exceeds the number of reads that may wait in a group.
	for _, attemptCount := range []int{1, 2, 17_000} {
		runCluster(t, func(t *testing.T, c *testCluster) {
			require.NoError(t, c.checkReadBesidePendingWrite(attemptCount, func(g testGroup, leader *testNode) error {
				status, err := g.getStatus(leader, api.Consistency_CONSISTENCY_LEADER)
				if err == nil && status.NextOffset != 1 {
					return fmt.Errorf("next_offset is %d, expected 1", status.NextOffset)
				}
				return err
			}), "%d attempts", attemptCount)
		})
	}
}
