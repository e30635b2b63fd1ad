package upgrade

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// The second release stores a retention with an unknown field, and then cannot apply it (I14).
func TestClusterWithUnknownRetentionFieldsServesAfterTheUpgrade(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{Binary: devtest.BuildRelease(t, devtest.SecondRelease)})
	sh.Run("group", "create", "events")
	sh.WithInput("first").Run("append", "events")
	retention := &api.Retention{MaxBytes: 1 << 30}
	retention.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	setRetentions := func() (defaultErr, groupErr error) {
		conn := devtest.Dial(t, sh.GetGroupStatus("events").Leader)
		ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
		defer cancel()
		_, defaultErr = api.NewClusterClient(conn).SetDefaultRetention(ctx, retention)
		_, groupErr = api.NewLogClient(conn).Execute(ctx, &api.CommandRequest{Group: "events", Command: &api.CommandRequest_SetRetention{SetRetention: retention}})
		return defaultErr, groupErr
	}
	clitest.WaitUntil(t, "the leader accepts the retention", func() bool {
		defaultErr, groupErr := setRetentions()
		require.NoError(t, defaultErr)
		return api.GetCode(groupErr) != api.Code_CODE_NOT_LEADER
	})
	clitest.WaitUntil(t, "a node exits", func() bool {
		return slices.ContainsFunc(cluster.Nodes, func(node *devcluster.Node) bool { return !node.IsRunning() })
	})

	for _, node := range cluster.Nodes {
		require.NoError(t, node.Kill())
	}
	devtest.UpgradeStopped(t, cluster)
	sh.WithInput("second").Run("append", "events")
	waitForClusterVersion(sh, pb.MaxClusterVersion)
	sh.Run("group", "create", "other")
	require.Equal(t, "firstsecond", sh.Run("read", "events", "--raw"))
	for _, group := range []string{"events", "other"} {
		expected := &api.Retention{MaxBytes: retention.MaxBytes, UseClusterDefault: group == "other"}
		clitest.WaitUntil(t, group+" has the stored retention", func() bool { return sh.GetGroupStatus(group).Retention.EqualVT(expected) })
	}
	defaultErr, groupErr := setRetentions()
	require.Equal(t, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(defaultErr))
	require.Equal(t, api.Code_CODE_UPGRADE_REQUIRED, api.GetCode(groupErr))
	sh.Run("verify")
}
