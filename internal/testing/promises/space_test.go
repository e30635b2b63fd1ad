package promises

import (
	"context"
	"fmt"
	"io/fs"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// spaceRun drops three quarters of each segment of nodes that have no space left.
type spaceRun struct{ *isolationRun }

func TestFullDisksFreeSpace(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := spaceRun{newIsolationRun(startConfiguredRun(t, seed, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk=128MiB"}}))}
		r.checkFaults([]fault{
			{"zero free bytes", func(c *testClient, nodes []*devcluster.Node) {
				r.checkReclamation(c, r.removeFreeSpace, func() { r.setFaults(nodes, faultfs.Faults{}) })
			}},
			{"usage above --max-disk", func(c *testClient, _ []*devcluster.Node) {
				r.checkReclamation(c, func() { r.restartWithLimit("56MiB") }, func() { r.restartWithLimit("128MiB") })
			}},
		})
	})
}

func (r spaceRun) removeFreeSpace() {
	for _, node := range r.cluster.Nodes {
		r.setFaults([]*devcluster.Node{node}, faultfs.Faults{CapacityBytes: measureDirectory(node.Directory), CapacityDirectory: node.Directory})
	}
}

func (r spaceRun) restartWithLimit(limit string) {
	devtest.KillNodes(r.t, r.cluster.Nodes...)
	for _, node := range r.cluster.Nodes {
		node.Command = append(node.Command, "--max-disk="+limit)
	}
	devtest.StartNodes(r.t, r.cluster.Nodes...)
}

func measureDirectory(directory string) (sizeBytes int64) {
	_ = filepath.Walk(directory, func(_ string, info fs.FileInfo, _ error) error {
		if info != nil && !info.IsDir() {
			sizeBytes += info.Size()
		}
		return nil
	})
	return sizeBytes
}

// checkReclamation interleaves two groups, exhausts the space, and truncates or deletes the larger group.
func (r spaceRun) checkReclamation(c *testClient, exhaustSpace, restoreSpace func()) {
	const recordCount, droppedRecordBytes, keptRecordBytes = 256, 192 << 10, 64 << 10
	dropped := r.createGroup(fmt.Sprint("dropped", c.advanceClock().Nanoseconds()), 3, &api.Retention{})
	kept := r.createGroup(fmt.Sprint("kept", c.advanceClock().Nanoseconds()), 3, &api.Retention{})
	for range recordCount {
		c.requireAppend(dropped, droppedRecordBytes)
		c.requireAppend(kept, keptRecordBytes)
	}
	r.waitUntil("verify finds no error", r.verifyCluster)
	exhaustSpace()
	c.runLoad(3 * time.Second)
	var initialBytes []int64
	for _, node := range r.cluster.Nodes {
		initialBytes = append(initialBytes, measureDirectory(filepath.Join(node.Directory, "db")))
	}
	isDeletion := c.random.IntN(2) == 0
	r.t.Logf("deletion: %t, bytes in db/: %d", isDeletion, initialBytes)
	if isDeletion {
		require.NoError(r.t, dropped.Delete(r.ctx, true))
	} else {
		require.NoError(r.t, getError(dropped.SetCursor(r.ctx, cursorName, recordCount)))
		c.sendTruncation(r.ctx, dropped, recordCount)
	}
	results := make([]reclamation, len(initialBytes))
	pollUntil(func() bool {
		for index, node := range r.cluster.Nodes {
			results[index] = reclamation{recordCount * droppedRecordBytes, initialBytes[index] - measureDirectory(filepath.Join(node.Directory, "db"))}
		}
		return len(checkIsolation(&isolationHistory{reclamations: results})) == 0
	})
	r.reclamations = append(r.reclamations, results...)
	c.requireAppend(kept, keptRecordBytes)
	restoreSpace()
	r.waitUntil("replicas equal the logs", func() error { return r.checkReplicas([]*client.Group{kept}) })
	require.NoError(r.t, kept.Delete(r.ctx, true))
}

// requireAppend repeats one keyed append until it is acknowledged.
func (c *testClient) requireAppend(group *client.Group, sizeBytes int) {
	id := c.allocateRecord(sizeBytes)
	c.waitUntil("a majority accepts a record", func() error {
		ctx, cancel := context.WithTimeout(c.ctx, 10*time.Second)
		defer cancel()
		return c.sendKeyedRecords(ctx, "keyed append", group, []recordID{id})
	})
}
