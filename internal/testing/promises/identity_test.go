package promises

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devcluster"
)

// TestPromisesHoldWhenAddressesAndDirectoriesChange runs beside a second cluster
// with groups of the same names and IDs, to which no client writes.
func TestPromisesHoldWhenAddressesAndDirectoriesChange(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r, foreign := startRun(t, seed, chooseNodeCount(seed)), startRun(t, seed, 3)
		clusterID, err := r.client.GetClusterID(r.ctx)
		require.NoError(t, err)
		r.clusterID = fmt.Sprintf("%016x", clusterID)
		var foreignGroups []*client.Group
		for _, name := range []string{"plain", "wide", "limited", "fenced", "consumed", "ring"} {
			foreignGroups = append(foreignGroups, foreign.createGroup(name, 3, &api.Retention{}))
		}
		r.checkAppendPath([]fault{
			{"address takeover", func(a *actor, nodes []*devcluster.Node) { a.takeOverAddress(nodes[0], foreign, foreignGroups) }},
			{"restore with new files", func(a *actor, nodes []*devcluster.Node) { a.restoreOverDirectory(nodes, false) }},
			{"restore into the existing files", func(a *actor, nodes []*devcluster.Node) { a.restoreOverDirectory(nodes, true) }},
			{"removal of a running node's directory", (*actor).removeDirectory},
		})
		operator := foreign.newActor()
		foreign.sealGroups(operator, foreignGroups)
		for _, group := range foreignGroups {
			operator.archiveLog(foreign.ctx, group)
		}
		routes, err := foreign.client.ListGroups(foreign.ctx, "")
		require.NoError(t, err)
		require.Len(t, routes, len(foreignGroups))
		foreign.checkHistory()
	})
}

// takeOverAddress runs the leader of all foreign groups at the address of a killed node.
func (a *actor) takeOverAddress(victim *devcluster.Node, foreign *run, foreignGroups []*client.Group) {
	intruder := foreign.cluster.Nodes[0]
	ownAddress := intruder.Address
	foreign.moveLeaderships(intruder, foreignGroups)
	foreign.killNodes(intruder)
	a.killNodes(victim)
	intruder.SetAddress(victim.Address)
	foreign.startNodes(intruder)
	a.runLoad(6 * time.Second)
	foreign.killNodes(intruder)
	intruder.SetAddress(ownAddress)
	foreign.startNodes(intruder)
	// The meta leader accepts a store's new address only once the former one has been silent for the liveness timeout.
	foreign.waitUntil("the intruder is live at its own address", func() error {
		status, err := foreign.client.GetClusterStatus(foreign.ctx)
		for _, node := range status.GetNodes() {
			if node.Address == ownAddress && node.Live {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("no live node has the address %s", ownAddress))
	})
	a.startNodes(victim)
}

// restoreOverDirectory acts as rsync --archive --delete, and with keepsInodes as its --inplace.
func (a *actor) restoreOverDirectory(nodes []*devcluster.Node, keepsInodes bool) {
	a.waitUntil("every replica is healthy", a.verifyCluster)
	a.restoreCopy(nodes, func(source, destination string) {
		require.NoError(a.t, fs.WalkDir(os.DirFS(destination), ".", func(name string, file fs.DirEntry, err error) error {
			if _, statErr := os.Stat(filepath.Join(source, name)); os.IsNotExist(err) || statErr == nil && (keepsInodes || file.IsDir()) {
				return nil
			}
			return os.RemoveAll(filepath.Join(destination, name))
		}))
		require.NoError(a.t, fs.WalkDir(os.DirFS(source), ".", func(name string, file fs.DirEntry, err error) error {
			if err != nil {
				return err
			}
			if file.IsDir() {
				return os.MkdirAll(filepath.Join(destination, name), 0o700)
			}
			data, err := os.ReadFile(filepath.Join(source, name))
			if err != nil {
				return err
			}
			return os.WriteFile(filepath.Join(destination, name), data, 0o600)
		}))
		require.NoError(a.t, os.RemoveAll(source))
	})
}

// removeDirectory requires that the node stops by itself.
func (a *actor) removeDirectory(nodes []*devcluster.Node) {
	node := nodes[0]
	a.waitUntil("every replica is healthy", a.verifyCluster)
	storeID := a.getStoreID(node)
	a.waitUntil("the directory is removed", func() error { return os.RemoveAll(node.Directory) })
	ctx, cancel := context.WithTimeout(a.ctx, convergenceTimeout)
	defer cancel()
	select {
	case <-node.Exited():
	case <-ctx.Done():
		require.Failf(a.t, "directory removal", "node %d still runs without its directory", node.Index)
	}
	require.NoError(a.t, os.RemoveAll(node.Directory))
	a.startNodes(node)
	a.waitForReplacement(node, storeID)
}
