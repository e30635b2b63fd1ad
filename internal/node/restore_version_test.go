package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestRestoredKeyWaitsForItsClusterVersion(t *testing.T) {
	for name, test := range map[string]struct {
		record     *pb.KeyRecord
		minVersion uint32
	}{
		"location":          {&pb.KeyRecord{ImportLocation: &api.ImportLocation{Source: []byte("/moved")}}, pb.ClusterVersion4},
		"attempt":           {&pb.KeyRecord{AttemptHash: 1}, pb.ClusterVersion4},
		"file of version 4": {&pb.KeyRecord{ImportFile: &api.ImportFile{NameIsId: true, OriginalOffset: new(uint64(0))}}, pb.ClusterVersion4},
		"file of version 3": {&pb.KeyRecord{ImportFile: &api.ImportFile{NameIsId: true}}, pb.ClusterVersion3},
		"file of version 2": {&pb.KeyRecord{ImportFile: &api.ImportFile{Name: []byte("a"), Source: []byte("/a")}}, pb.ClusterVersion2},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t)
				c.startNodes()
				c.joinNodesAtVersion(pb.ClusterVersion2)
				g, restoreID := c.createGroup(), make([]byte, api.DigestBytes)
				g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID}}})
				g.appendWithOptions([]byte("record"), &api.AppendOptions{RestoredTimeUnixMs: new(time.Now().UnixMilli())})
				record := test.record
				record.KeyHash, record.Result, record.TimeUnixMs = pb.HashKey([]byte(name)), &pb.AppendResult{}, time.Now().UnixMilli()
				encoded, err := record.MarshalVT()
				require.NoError(t, err)
				step := &api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID, Keys: [][]byte{encoded}}}}
				for version := uint32(pb.ClusterVersion3); version <= test.minVersion; version++ {
					requireCode(t, api.Code_CODE_UPGRADE_REQUIRED, g.executeAtLeader(step))
					for _, n := range c.nodes {
						require.NoError(t, n.RaiseClusterVersion(version, version))
					}
				}
				g.executeCommand(step)

				page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
				require.NoError(t, err)
				require.Len(t, page.Keys, 1)
				stored := &pb.KeyRecord{}
				require.NoError(t, stored.UnmarshalVT(page.Keys[0].Record))
				require.True(t, stored.ImportFile.EqualVT(record.ImportFile) && stored.ImportLocation.EqualVT(record.ImportLocation), "%v", stored)
			})
		})
	}
}
