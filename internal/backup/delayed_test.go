package backup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/rpc"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestDelayedDeletionUndoesNoLaterRestore(t *testing.T) {
	t.Parallel()
	addresses := devtest.StartCluster(t, devcluster.Config{NodeCount: 3}).Addresses()
	f := newFixture(t, startClient(t, client.Config{Addresses: addresses}))
	cluster, source := api.NewClusterClient(devtest.Dial(t, addresses[0])), f.createGroup("g")
	f.appendRecords(source, 2, 1)
	f.saveGroups("g")
	target := f.createGroup("copy")
	for _, state := range []string{"empty", "restored"} {
		routes, err := cluster.ResolveGroups(t.Context(), &api.ResolveGroupsRequest{})
		require.NoError(t, err)
		f.restoreGroups(RestoreOptions{NewName: "copy"})
		_, err = cluster.DeleteGroup(rpc.WithCatalogVersion(t.Context(), routes.CatalogVersion), &api.DeleteGroupRequest{Group: "copy", GroupId: target.ID()})
		require.True(t, api.AsError(err).GetSuperseded(), "the deletion of the %s group returned %v", state, err)
		f.requireSameRecords(f.readRecords(source), target)
	}
}
