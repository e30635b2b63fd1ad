package node

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
)

func TestCloneReusesNoTruncatedOffsetOfABatch(t *testing.T) {
	const firstOffset = 3
	for beforeOffset := range uint64(firstOffset + 1) {
		t.Run(fmt.Sprint("beforeOffset=", beforeOffset), func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g := c.createGroup()
				g.appendWithOptions([]byte("whole"), nil)
				survivor := g.getLeader()
				records := []*api.NewRecord{{Data: []byte("a")}, {Data: []byte("b")}, {Data: []byte("dropped")}}
				survivor.Append(&api.AppendRequest{GroupId: g.id, Records: records, Options: &api.AppendOptions{IdempotencyKey: "key"}}, func(*api.AppendResponse) {})
				time.Sleep(time.Second)
				g.truncateBefore(firstOffset)
				time.Sleep(time.Second)

				descriptor := catalog.NewDescriptor(cloneGroupID, "clone", []uint64{survivor.StoreID()})
				report, err := survivor.CloneReplica(t.Context(), &pb.CloneRequest{SourceGroupId: g.id, Group: descriptor, BeforeOffset: &beforeOffset})
				require.NoError(t, err)
				require.Equal(t, []uint64{firstOffset, firstOffset}, []uint64{report.FirstOffset, report.NextOffset})
				require.Empty(t, report.LostOffsets)
				survivor.restart()
				clone := testGroup{c, cloneGroupID}
				_, status := clone.findLeader()
				require.Equal(t, []uint64{firstOffset, firstOffset, 0}, []uint64{status.FirstOffset, status.NextOffset, status.LogSizeBytes})
				require.False(t, clone.hasKey("key"), "a retry of the batch is no duplicate")
				_, err = clone.readRecord(survivor, firstOffset-1, api.Consistency_CONSISTENCY_FOLLOWER)
				require.Equal(t, api.Code_CODE_TRUNCATED, api.GetCode(err))
			})
		})
	}
}
