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
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/faultfs"
)

// spaceRun drops three quarters of each segment of nodes that have no space left.
type spaceRun struct{ *isolationRun }

func TestFullDisksFreeSpace(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := spaceRun{newIsolationRun(startConfiguredRun(t, seed, devcluster.Config{NodeCount: 3, ExtraArgs: []string{"--max-disk=128MiB"}}))}
		r.checkFaults([]fault{
			{"zero free bytes", func(a *actor, nodes []*devcluster.Node) {
				r.checkReclamation(a, r.removeFreeSpace, func() { r.setFaults(nodes, faultfs.Faults{}) })
			}},
			{"usage above --max-disk", func(a *actor, _ []*devcluster.Node) {
				r.checkReclamation(a, func() { r.restartWithLimit("56MiB") }, func() { r.restartWithLimit("128MiB") })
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
func (r spaceRun) checkReclamation(a *actor, exhaustSpace, restoreSpace func()) {
	const recordCount, droppedRecordBytes, keptRecordBytes = 256, 192 << 10, 64 << 10
	dropped := r.createGroup(fmt.Sprint("dropped", a.advanceClock().Nanoseconds()), 3, &api.Retention{})
	kept := r.createGroup(fmt.Sprint("kept", a.advanceClock().Nanoseconds()), 3, &api.Retention{})
	for range recordCount {
		a.requireAppend(dropped, droppedRecordBytes)
		a.requireAppend(kept, keptRecordBytes)
	}
	r.waitUntil("verify finds no error", r.verifyCluster)
	exhaustSpace()
	a.runLoad(3 * time.Second)
	var initialBytes []int64
	for _, node := range r.cluster.Nodes {
		initialBytes = append(initialBytes, measureDirectory(filepath.Join(node.Directory, "db")))
	}
	isDeletion := a.random.IntN(2) == 0
	r.t.Logf("deletion: %t, bytes in db/: %d", isDeletion, initialBytes)
	if isDeletion {
		require.NoError(r.t, dropped.Delete(r.ctx, true))
	} else {
		require.NoError(r.t, getError(dropped.SetCursor(r.ctx, cursorName, recordCount)))
		a.sendTruncation(r.ctx, dropped, recordCount)
	}
	results := make([]reclamation, len(initialBytes))
	pollUntil(func() bool {
		for index, node := range r.cluster.Nodes {
			results[index] = reclamation{recordCount * droppedRecordBytes, initialBytes[index] - measureDirectory(filepath.Join(node.Directory, "db"))}
		}
		return len(checkIsolation(&isolationHistory{reclamations: results})) == 0
	})
	r.reclamations = append(r.reclamations, results...)
	a.requireAppend(kept, keptRecordBytes)
	restoreSpace()
	r.waitUntil("replicas equal the logs", func() error { return r.checkReplicas([]*client.Group{kept}) })
	require.NoError(r.t, kept.Delete(r.ctx, true))
}

// requireAppend repeats one keyed append until it is acknowledged.
func (a *actor) requireAppend(group *client.Group, sizeBytes int) {
	id := a.allocateRecord(sizeBytes)
	a.waitUntil("a majority accepts a record", func() error {
		ctx, cancel := context.WithTimeout(a.ctx, 10*time.Second)
		defer cancel()
		return a.sendKeyedRecords(ctx, "keyed append", group, []recordID{id})
	})
}
