package node

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestRestoreStoresTheKeysOfEveryVersionWhole(t *testing.T) {
	for name, record := range map[string]*pb.KeyRecord{
		"location":          {ImportLocation: []byte("\n\x06/moved")},
		"attempt":           {AttemptHash: 1},
		"file of version 4": {ImportFile: &api.ImportFile{NameIsId: true, OriginalOffset: new(uint64(0))}},
		"file of version 3": {ImportFile: &api.ImportFile{NameIsId: true}},
		"file of version 2": {ImportFile: &api.ImportFile{Name: []byte("a"), Source: []byte("/a")}},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *testCluster) {
				g, restoreID := c.createGroup(), make([]byte, api.DigestBytes)
				g.executeCommand(newRestoreStep(restoreID, false))
				g.appendWithOptions([]byte("record"), &api.AppendOptions{RestoredTimeUnixMs: new(time.Now().UnixMilli())})
				record.KeyHash, record.Result, record.TimeUnixMs = pb.HashKey([]byte(name)), &pb.AppendResult{}, time.Now().UnixMilli()
				encoded, err := record.MarshalVT()
				require.NoError(t, err)
				g.executeCommand(&api.CommandRequest{Command: &api.CommandRequest_Restore{Restore: &api.Restore{Id: restoreID, Keys: [][]byte{encoded}}}})

				page, err := g.getLeader().ListKeys(t.Context(), &api.ListKeysRequest{GroupId: g.id})
				require.NoError(t, err)
				require.Len(t, page.Keys, 1)
				stored := &pb.KeyRecord{}
				require.NoError(t, stored.UnmarshalVT(page.Keys[0].Record))
				require.True(t, stored.ImportFile.EqualVT(record.ImportFile) && string(stored.ImportLocation) == string(record.ImportLocation), "%v", stored)
			})
		})
	}
}
