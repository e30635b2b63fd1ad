package promises

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// blockRecordBytes is so large that the disk block in the middle of such a record holds nothing else.
const blockRecordBytes = 3 * faultfs.BlockBytes

// targetRecord is an acknowledged record whose copies a fault may damage.
type targetRecord struct {
	offset          uint64
	record          recordID
	group           *client.Group
	intactCopyCount int
}

func TestRecordsWithAnIntactCopySurviveDamage(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newIsolationRun(startRun(t, seed, 3))
		r.checkFaults([]fault{
			{"damage on all nodes", func(c *testClient, nodes []*devcluster.Node) { r.readTargets(c, r.damageAllButOneCopy(c, nodes)) }},
			{"damage before a power loss", r.damageBeforePowerLoss},
			{"damage during a rebuild", r.damageDuringRebuild},
			{"damage to every copy", r.damageEveryCopy},
		}, (*testClient).appendRecord)
		r.requireSuccesses("read of a target", "bit flip", "bad block")
	})
}

// appendTargets appends small, multi-block and sideloaded records to each group.
func (c *testClient) appendTargets(groups ...*client.Group) (targets []*targetRecord) {
	for _, sizeBytes := range []int{100, blockRecordBytes, api.SideloadThresholdBytes, blockRecordBytes, 100, 100} {
		for _, group := range groups {
			id := c.allocateRecord(sizeBytes)
			c.waitUntil("a record is acknowledged", func() error {
				call := c.beginAppend(id)
				result, err := group.Append(c.ctx, id.generateData(), client.WithKey(id.String()))
				if c.recordAppend("keyed append", group.ID(), call, result, err); err == nil {
					targets = append(targets, &targetRecord{result.Offset, id, group, len(c.addresses)})
				}
				return err
			})
		}
	}
	for _, target := range targets {
		for _, address := range c.addresses {
			c.waitUntil("every replica has the record", func() error {
				return getError(target.group.ReadRecord(c.ctx, target.offset, &bytes.Buffer{}, client.ReadOptions{Follower: true, Address: address}))
			})
		}
	}
	return targets
}

// damageAllButOneCopy leaves each new record intact on a random one of nodes.
func (r *isolationRun) damageAllButOneCopy(c *testClient, nodes []*devcluster.Node) []*targetRecord {
	targets := c.appendTargets(r.loadedGroups...)
	targetsByNode := map[*devcluster.Node][]*targetRecord{}
	for _, target := range targets {
		for _, index := range c.random.Perm(len(nodes))[1:] {
			targetsByNode[nodes[index]] = append(targetsByNode[nodes[index]], target)
		}
	}
	for _, node := range nodes {
		c.damageCopies(node, targetsByNode[node])
	}
	return targets
}

func (r *isolationRun) damageBeforePowerLoss(c *testClient, nodes []*devcluster.Node) {
	targets := r.damageAllButOneCopy(c, nodes)
	c.cutPower(nodes)
	r.readTargets(c, targets)
}

func (r *isolationRun) damageDuringRebuild(c *testClient, nodes []*devcluster.Node) {
	targets, wiped := r.damageAllButOneCopy(c, nodes[1:]), nodes[0]
	devtest.KillNodes(r.t, wiped)
	require.NoError(r.t, wiped.Wipe())
	devtest.StartNodes(r.t, wiped)
	// In half of the runs the rebuild, and not a client, is the first to read the damage.
	if c.random.IntN(2) == 0 {
		r.readTargets(c, targets)
	}
	r.waitForReplacement(wiped, r.storeIDs[wiped.Index])
	r.storeIDs[wiped.Index] = r.getStoreID(wiped)
	r.readTargets(c, targets)
}

// damageEveryCopy destroys applied records, reads their successors, and truncates the destroyed ones.
func (r *isolationRun) damageEveryCopy(c *testClient, nodes []*devcluster.Node) {
	const destroyedCount = 3
	group := r.createGroup(fmt.Sprint("destroyed", c.advanceClock().Nanoseconds()), 3, &api.Retention{})
	targets := c.appendTargets(group)
	for _, node := range nodes {
		c.damageCopies(node, targets[:destroyedCount])
	}
	r.readTargets(c, targets)
	require.Error(r.t, r.verifyCluster(), "verify passed although records have no intact copy")
	targets = append(targets, c.appendTargets(group)...)
	require.NoError(r.t, getError(group.SetCursor(r.ctx, cursorName, destroyedCount)))
	c.sendTruncation(r.ctx, group, destroyedCount)
	if c.random.IntN(2) == 0 {
		c.cutPower(nodes)
	}
	r.readTargets(c, targets[destroyedCount:])
	r.waitUntil("verify ignores truncated damage", r.verifyCluster)
	require.NoError(r.t, group.Delete(r.ctx, true))
}

// readTargets reads each record with the Go client and by HTTP. It retries every error but `damaged`.
func (r *isolationRun) readTargets(c *testClient, targets []*targetRecord) {
	for _, index := range c.random.Perm(2 * len(targets)) {
		target := targets[index/2]
		read := damagedRead{expected: target.record, intactCopyCount: target.intactCopyCount}
		pollUntil(func() bool {
			require.NoError(r.t, r.ctx.Err(), "the run timed out before offset %d was read; last error: %v", target.offset, read.err)
			data, err := c.readTarget(target, index%2 == 0)
			r.countResult("read of a target", err)
			read.actual, read.err = identifyRecord(data), api.AsError(err)
			return err == nil || read.err.Code == api.Code_CODE_DAMAGED
		})
		r.reads = append(r.reads, read)
	}
}

func (c *testClient) readTarget(target *targetRecord, usesHTTP bool) ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.ctx, convergenceTimeout)
	defer cancel()
	if usesHTTP {
		return c.sendHTTP(ctx, http.MethodGet, fmt.Sprintf("%s/records/%d", target.group.Name(), target.offset), "", nil)
	}
	var data bytes.Buffer
	_, err := target.group.ReadRecord(ctx, target.offset, &data, client.ReadOptions{})
	return data.Bytes(), err
}

// TestDamageToAnyFileGivesNoWrongAnswer allows nodes to exit and stores to be lost, so it requires no availability.
func TestDamageToAnyFileGivesNoWrongAnswer(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newIsolationRun(startRun(t, seed, 3))
		defer r.checkHistory()
		defer r.startLoad((*testClient).appendRecord, (*testClient).appendAtOffset, (*testClient).postRecord).stop()
		c, nodes := r.newTestClient(), r.cluster.Nodes
		// The repair creates .data segments, and the restart creates Pebble tables.
		targets := r.damageAllButOneCopy(c, nodes)
		r.waitUntil("verify finds no error", r.verifyCluster)
		c.cutPower(nodes)
		targets = slices.Concat(targets, c.appendTargets(r.loadedGroups...))
		if seed%2 == 0 {
			devtest.KillNodes(r.t, nodes[0])
			require.NoError(t, nodes[0].Wipe())
			devtest.StartNodes(r.t, nodes[0])
		}
		for _, node := range nodes {
			c.damageFiles(node)
		}
		r.sampleReplicas(targets)
		for _, node := range nodes {
			require.NoError(t, node.Kill())
		}
		for _, node := range nodes {
			require.NoError(t, node.StartProcess())
		}
		c.runLoad(8 * time.Second)
		r.sampleReplicas(targets)
		for _, node := range nodes {
			log, err := os.ReadFile(node.LogPath)
			require.NoError(t, err)
			t.Logf("node %d, running: %t, store failures: %q", node.Index, node.IsRunning(), regexp.MustCompile(`(?m)(msg="[^"]*store|^sidelog:).*`).FindAll(log, 6))
		}
		r.requireSuccesses("batch", "bit flip", "bad block")
	})
}

// sampleReplicas records what each node returns for each target, and makes the nodes read their other records.
func (r *run) sampleReplicas(targets []*targetRecord) {
	for _, address := range r.addresses {
		ctx, cancel := context.WithTimeout(r.ctx, 2*time.Second)
		for _, target := range targets {
			var data bytes.Buffer
			_, err := target.group.ReadRecord(ctx, target.offset, &data, client.ReadOptions{Follower: true, Address: address})
			if r.countResult("read of a target", err); err == nil {
				r.recordRead(target.group.ID(), target.offset, data.Bytes())
			}
		}
		cancel()
	}
	r.runCommand(r.ctx, "verify", "--timeout=2s")
}
