package placement_test

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// In these tests the peers are stopped, because a probe by one of them would tell the node its address.

func (h *harness) startWithJoin(node, joined *devcluster.Node) {
	index := slices.Index(node.Command, "--join")
	require.Positive(h.t, index)
	node.Command[index+1] = joined.Address
	devtest.StartNodes(h.t, node)
}

func (h *harness) waitForAddressCopy(node *devcluster.Node, peers ...*devcluster.Node) {
	h.waitUntil(func(t *assert.CollectT) {
		content, err := os.ReadFile(filepath.Join(node.Directory, identity.AddressesFileName))
		require.NoError(t, err)
		for _, peer := range peers {
			require.Contains(t, string(content), peer.Address)
		}
	})
}

func (h *harness) requireUnreachableInPreview(via *devcluster.Node, expectedAddresses []string) {
	preview, err := h.connect(via).RecoverMeta(h.ctx, &api.RecoverMetaRequest{})
	require.NoError(h.t, err)
	require.ElementsMatch(h.t, expectedAddresses, preview.Unreachable)
}

func TestMetaRecoveryProbesThePeersOfALostStore(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	lost := h.Nodes[0]
	h.waitForAddressCopy(lost, h.Nodes[1:]...)
	devtest.KillNodes(t, h.Nodes...)
	require.NoError(t, os.RemoveAll(filepath.Join(lost.Directory, logstore.DirectoryName)))
	h.startWithJoin(lost, h.Nodes[1])
	h.requireUnreachableInPreview(lost, h.Addresses()[1:])
}

func TestMetaRecoveryProbesThePeersOfTheJoinedNode(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	added, err := h.AddNode(h.ctx)
	require.NoError(t, err)
	h.waitForAddressCopy(h.Nodes[1], added)
	devtest.KillNodes(t, h.Nodes[0], h.Nodes[2], added)
	require.NoError(t, h.Nodes[0].Wipe())
	h.startWithJoin(h.Nodes[0], h.Nodes[1])
	via := h.connect(h.Nodes[0])
	h.waitUntil(func(t *assert.CollectT) {
		_, err := via.RecoverMeta(h.ctx, &api.RecoverMetaRequest{})
		require.NoError(t, err)
	})
	devtest.KillNodes(t, h.Nodes[1])
	h.requireUnreachableInPreview(h.Nodes[0], h.Addresses()[1:])
}

func TestMetaRecoveryWithoutAnyKnownPeerNeedsACurrentJoin(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	devtest.KillNodes(t, h.Nodes...)
	for _, node := range h.Nodes[:2] {
		require.NoError(t, os.RemoveAll(filepath.Join(node.Directory, logstore.DirectoryName)))
		damaged := `{"addresses":{"2":"` + h.Nodes[2].Address + `"},"checksum":"0"}`
		require.NoError(t, os.WriteFile(filepath.Join(node.Directory, identity.AddressesFileName), []byte(damaged), 0o600))
	}
	request := &api.RecoverMetaRequest{AcceptDataLoss: true}
	for _, joined := range []*devcluster.Node{h.Nodes[0], h.Nodes[2]} {
		h.startWithJoin(h.Nodes[0], joined)
		_, err := h.connect(h.Nodes[0]).RecoverMeta(h.ctx, request)
		require.ErrorContains(t, err, "have lost their peers' addresses")
		devtest.KillNodes(t, h.Nodes[0])
	}
	devtest.StartNodes(t, h.Nodes[1])
	h.startWithJoin(h.Nodes[0], h.Nodes[1])
	_, err := h.connect(h.Nodes[0]).RecoverMeta(h.ctx, request)
	require.NoError(t, err)
}

func TestMetaRecoveryViaTheJoinerOfANodeWithoutKnownPeersIsRefused(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	lost := h.Nodes[0]
	devtest.KillNodes(t, h.Nodes...)
	absent, err := h.StartNode()
	require.NoError(t, err)
	joiner, err := h.StartNode()
	require.NoError(t, err)
	devtest.KillNodes(t, absent, joiner)
	// Before cluster version 4, a node has no address copy. The other two meta voters stay intact.
	for _, name := range []string{logstore.DirectoryName, identity.AddressesFileName} {
		require.NoError(t, os.RemoveAll(filepath.Join(lost.Directory, name)))
	}
	h.startWithJoin(lost, absent)
	h.startWithJoin(joiner, lost)
	via := h.connect(joiner)
	h.waitUntil(func(t *assert.CollectT) {
		status, err := via.GetNodeStatus(h.ctx, &api.GetNodeStatusRequest{})
		require.NoError(t, err)
		require.NotZero(t, status.ClusterId)
	})
	_, err = via.RecoverMeta(h.ctx, &api.RecoverMetaRequest{})
	require.ErrorContains(t, err, "have lost their peers' addresses")
}

func TestMetaRecoveryProbesThePeersThatOnlyALostStoreKnows(t *testing.T) {
	h := startHarness(t, devcluster.Config{})
	h.createGroups(h.connect(h.Nodes[0]), 3, "g") // The addresses are durable before a replica.
	h.waitUntilVerified(h.connect(h.Nodes[0]), 3)
	devtest.KillNodes(t, h.Nodes...)
	for index, node := range h.Nodes[:2] {
		manifests, err := filepath.Glob(filepath.Join(node.Directory, logstore.DirectoryName, "MANIFEST-*"))
		require.NoError(t, err)
		for _, path := range append(manifests, filepath.Join(node.Directory, identity.AddressesFileName)) {
			require.NoError(t, os.RemoveAll(path))
		}
		h.startWithJoin(node, h.Nodes[1-index])
	}
	h.waitUntil(func(t *assert.CollectT) {
		_, err := h.connect(h.Nodes[0]).RecoverMeta(h.ctx, &api.RecoverMetaRequest{})
		require.NoError(t, err)
	})
	response, err := h.connect(h.Nodes[0]).RecoverMeta(h.ctx, &api.RecoverMetaRequest{AcceptDataLoss: true})
	require.NoError(t, err)
	require.Equal(t, []string{h.Nodes[2].Address}, response.Unreachable)
}
