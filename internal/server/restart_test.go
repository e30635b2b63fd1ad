package server

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/security"
)

func TestIdleReplicaOnAFullNodeIsNotHealthy(t *testing.T) {
	t.Parallel()
	c := startCluster(t, Config{})
	ctx, admin := newGoClient(t, client.Config{Addresses: c.addresses})
	group, err := admin.CreateGroup(ctx, "a", 3)
	require.NoError(t, err)
	for range 10 {
		_, err := group.Append(ctx, make([]byte, 8<<20))
		require.NoError(t, err)
	}
	waitUntilSafeToStop(ctx, t, admin, c.addresses)
	require.NoError(t, c.nodes[2].stop())
	config := c.nodes[2].config
	config.MaxDiskBytes = 72 << 20
	c.nodes[2] = startNode(t, config)
	waitUntil(t, func(check *assert.CollectT) {
		verdict, err := admin.CheckSafeToStop(ctx, c.addresses[0])
		require.NoError(check, err)
		require.Contains(check, verdict.Reason, c.addresses[2]+" has no space")
		status, err := admin.GetClusterStatus(ctx)
		require.NoError(check, err)
		require.Equal(check, []uint64{1, 0}, []uint64{status.UnderReplicatedGroupCount, status.UnavailableGroupCount})
	})
}

// With two of three nodes running there would be a meta leader, so the informed node is a new one, without a vote.
func TestStartingNodeLearnsRevocationsWithoutAMetaLeader(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	ctx, admin := newGoClient(t, client.Config{Addresses: c.addresses, TLS: c.tls})
	waitUntil(t, func(check *assert.CollectT) {
		status, err := admin.GetClusterStatus(ctx)
		require.NoError(check, err)
		require.EqualValues(check, pb.MaxClusterVersion, status.ClusterVersion)
	})
	described, err := security.DescribeCertificate(filepath.Join(directory, "client.writer.crt"))
	require.NoError(t, err)
	require.NoError(t, c.nodes[0].stop())
	_, err = admin.RevokeCertificate(ctx, described)
	require.NoError(t, err)

	require.NoError(t, c.nodes[1].stop())
	config := c.nodes[1].config
	config.Directory, config.Listen = t.TempDir(), reserveAddress(t)
	c.nodes[1] = startNode(t, config)
	waitUntil(t, func(check *assert.CollectT) {
		status, err := api.NewClusterClient(c.dial(config.Listen)).GetNodeStatus(ctx, &api.GetNodeStatusRequest{})
		require.NoError(check, err)
		require.NotZero(check, status.ClusterId)
	})
	require.NoError(t, c.nodes[2].stop())

	restarted := c.nodes[0].config
	restarted.Join = []string{config.Listen}
	c.nodes[0] = startNode(t, restarted)
	c.waitUntilReady(c.addresses[0])
	newTLSCaller(t, directory, "writer").send("GET", c.addresses[0], "/metrics", nil).requireStatus(http.StatusForbidden)
}
