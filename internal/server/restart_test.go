package server

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/slow"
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
	slow.SkipIfShort(t)
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	require.NoError(t, c.nodes[0].stop())
	c.revokeWriter(directory)

	require.NoError(t, c.nodes[1].stop())
	config := c.nodes[1].config
	config.Directory, config.Listen = t.TempDir(), reserveAddress(t)
	c.nodes[1] = startNode(t, config)
	waitUntil(t, func(check *assert.CollectT) {
		status, err := api.NewClusterClient(c.dial(config.Listen)).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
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

func TestRevocationOutlastsTheLossOfEveryStore(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	c.revokeWriter(directory)
	for _, node := range c.nodes {
		require.NoError(t, node.stop())
	}
	for index, node := range c.nodes {
		manifests, err := filepath.Glob(filepath.Join(node.config.Directory, "db", "MANIFEST-*"))
		require.NoError(t, err)
		for _, path := range manifests {
			require.NoError(t, os.WriteFile(path, []byte("damaged"), 0o600))
		}
		c.nodes[index] = startNode(t, node.config)
	}
	c.waitUntilReady(c.addresses[0])
	newTLSCaller(t, directory, "writer").send("GET", c.addresses[0], "/metrics", nil).requireStatus(http.StatusForbidden)
}

// revokeWriter revokes the client certificate "writer" of directory.
func (c *testCluster) revokeWriter(directory string) {
	ctx, admin := newGoClient(c.t, client.Config{Addresses: c.addresses, TLS: c.tls})
	described, err := security.DescribeCertificate(filepath.Join(directory, "client.writer.crt"))
	require.NoError(c.t, err)
	waitUntil(c.t, func(check *assert.CollectT) {
		_, err = admin.RevokeCertificate(ctx, described)
		require.NoError(check, err)
	})
}
