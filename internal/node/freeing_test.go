package node

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

var freeingSeedCount = flag.Uint64("freeing-seeds", 3, "number of seeds of TestFreeingSpaceNeedsNoFreeSpace")

const freeingDiskBytes = 32 << 20

// filledGroup is a group with the records that it must hold.
type filledGroup struct {
	testGroup
	recordBytes, keysPerRecord int
	keyCount, sizeBytes        int
	seedsByOffset              map[uint64]byte
}

// freeingRun fills the disks of a cluster and frees them again.
type freeingRun struct {
	*testCluster
	random *rand.Rand
	groups []*filledGroup
}

// I15: the groups share all segments, so no space returns without a rewrite.
func TestFreeingSpaceNeedsNoFreeSpace(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	t.Parallel()
	for seed := range *freeingSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				r := newFreeingRun(c, seed)
				defer r.logFilesAfterFailure()
				exhaustions := []func(*testNode){fillVolumeTwice, fillVolumeAndRestart, lowerMaxDisk}
				// The second round needs the reserve that the first one has spent.
				for _, exhaustDisk := range []func(*testNode){exhaustions[seed%3], exhaustions[r.random.IntN(3)]} {
					r.appendUntilRefused()
					for _, n := range c.nodes {
						exhaustDisk(n)
					}
					time.Sleep(time.Duration(2+r.random.IntN(15)) * time.Second)
					r.freeGroups()
					waitUntil(t, "every node accepts writes", func() bool { return !r.isAnyNodeFull() })
					r.appendRecord(r.groups[0])
					r.requireKeptRecords()
				}
				c.requireCleanStop()
			}, withFreeingDisk)
		})
	}
}

// I15: every table holds the keys of several groups, so no space returns without a compaction.
func TestDeletingGroupsOfKeysNeedsNoFreeSpace(t *testing.T) {
	slow.SkipIfShort(t)
	skipLargeDataInRaceBuild(t)
	t.Parallel()
	for name, exhaustDisk := range map[string]func(*testNode){"full": fillVolumeTwice, "restart": fillVolumeAndRestart, "cap": lowerMaxDisk} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runCluster(t, func(t *testing.T, c *testCluster) {
				r, groups := newFreeingRun(c, 0), c.createGroups(64)
				defer r.logFilesAfterFailure()
				for _, g := range groups {
					g.appendKeys(0, 800)
					time.Sleep(200 * time.Millisecond)
				}
				time.Sleep(reclaimTimeout)
				for _, n := range c.nodes {
					n.compactMainStore()
					time.Sleep(time.Second) // The input of the compaction is removed.
					exhaustDisk(n)
				}
				time.Sleep(2 * time.Second)
				for index, g := range groups {
					if index%4 != 0 {
						r.deleteGroup(g)
					}
				}
				tableBytes := c.nodes[0].store.GetTableBytes()
				for _, n := range c.nodes {
					waitUntil(t, "the keys are freed", func() bool { return n.measureMainStoreFiles("*.sst") < tableBytes/2 })
				}
				waitUntil(t, "an append is accepted", func() bool { _, err := groups[0].tryAppend(nil, nil); return err == nil })
			}, withFreeingDisk)
		})
	}
}

func withFreeingDisk(n *testNode) { n.options.MaxDiskBytes = freeingDiskBytes }

func newFreeingRun(c *testCluster, seed uint64) *freeingRun {
	for _, n := range c.nodes {
		n.setFaults(faultfs.Faults{CapacityBytes: freeingDiskBytes})
	}
	return &freeingRun{testCluster: c, random: rand.New(rand.NewPCG(seed, 0))}
}

func (r *freeingRun) deleteGroup(g testGroup) {
	for _, n := range r.nodes {
		require.NoError(r.t, n.RemoveReplica(r.t.Context(), g.id, math.MaxUint64))
	}
}

func (n *testNode) getVolumeUsage() vfs.DiskUsage {
	usage, err := n.faults.GetDiskUsage(n.options.Directory)
	require.NoError(n.cluster.t, err)
	return usage
}

func (n *testNode) startOnVolume(capacityBytes uint64) {
	n.faults = faultfs.New(n.baseFS, 1)
	n.setFaults(faultfs.Faults{CapacityBytes: int64(capacityBytes)})
	n.openInTime(func() { n.setFaults(faultfs.Faults{}) })
}

// fillVolume acts as another program that takes all free bytes.
func fillVolume(n *testNode) {
	n.setFaults(faultfs.Faults{CapacityBytes: int64(n.getVolumeUsage().UsedBytes)})
}

// fillVolumeTwice also takes the bytes that the ballast would release.
func fillVolumeTwice(n *testNode) {
	fillVolume(n)
	require.NoError(n.cluster.t, n.faults.RemoveAll(n.options.Directory+"/ballast"))
	fillVolume(n)
}

func fillVolumeAndRestart(n *testNode) {
	fillVolumeTwice(n)
	usedBytes := n.getVolumeUsage().UsedBytes
	n.crashNode()
	// Unlinks that the power loss has undone would otherwise leave less than zero free bytes.
	n.faults = faultfs.New(n.baseFS, 1)
	n.setFaults(faultfs.Faults{CapacityBytes: 2 * freeingDiskBytes})
	n.startOnVolume(max(usedBytes, n.getVolumeUsage().UsedBytes))
}

func lowerMaxDisk(n *testNode) {
	capacityBytes := n.getVolumeUsage().TotalBytes
	n.options.MaxDiskBytes = n.files.GetSpace().UsedBytes * 15 / 16
	n.stop()
	n.startOnVolume(capacityBytes)
}

func (r *freeingRun) isAnyNodeFull() bool {
	return slices.ContainsFunc(r.nodes, func(n *testNode) bool { return n.files.GetSpaceLevel() >= disk.SpaceWritesRefused })
}

func (r *freeingRun) appendUntilRefused() {
	for range 2 + r.random.IntN(3) {
		// Node 0 may still refuse imports in the second round, and then leaves the leadership to a node with more space.
		g := &filledGroup{testGroup: r.startGroup(), recordBytes: 16<<10 + r.random.IntN(32<<10), seedsByOffset: map[uint64]byte{}}
		g.findLeader()
		g.keysPerRecord = []int{0, 1, 50}[r.random.IntN(3)]
		r.groups = append(r.groups, g)
	}
	for step := 0; !r.isAnyNodeFull(); step++ {
		r.tryAppendRecord(r.groups[step%len(r.groups)])
		time.Sleep(20 * time.Millisecond)
	}
}

func (r *freeingRun) appendRecord(g *filledGroup) {
	waitUntil(r.t, "an append is accepted", func() bool { return r.tryAppendRecord(g) })
}

// tryAppendRecord appends one record, and then the group's keys with empty records.
func (r *freeingRun) tryAppendRecord(g *filledGroup) bool {
	seed := byte(r.random.Uint32())
	response, err := g.tryAppend(generateData(seed, g.recordBytes), nil)
	if err != nil {
		return false
	}
	g.seedsByOffset[response.Offset], g.sizeBytes = seed, g.sizeBytes+g.recordBytes
	leader := g.getLeader()
	for range g.keysPerRecord {
		g.keyCount++
		options := &api.AppendOptions{IdempotencyKey: fmt.Sprint(g.keyCount)}
		leader.Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{}}, Options: options}, func(*api.AppendResponse) {})
	}
	return true
}

// freeGroups truncates or deletes the largest groups, until a third of the bytes is gone.
func (r *freeingRun) freeGroups() {
	slices.SortFunc(r.groups, func(a, b *filledGroup) int { return b.sizeBytes - a.sizeBytes })
	remainingBytes := 0
	for _, g := range r.groups {
		remainingBytes += g.sizeBytes / 3
	}
	for ; remainingBytes > 0; r.groups = r.groups[1:] {
		g := r.groups[0]
		if remainingBytes -= g.sizeBytes; r.random.IntN(2) == 0 {
			g.truncateAll()
		} else {
			r.deleteGroup(g.testGroup)
		}
	}
}

func (r *freeingRun) requireKeptRecords() {
	for _, g := range r.groups {
		for offset, seed := range g.seedsByOffset {
			g.requireRecordsOnAll(offset, generateData(seed, g.recordBytes))
		}
	}
}

func (r *freeingRun) logFilesAfterFailure() {
	for _, n := range r.nodes {
		if r.t.Failed() {
			r.t.Logf("%s: %+v, %d bytes in segments, %d in tables, %d in Pebble's WALs", n.options.Address, n.files.GetSpace(),
				n.measureSegmentBytes(), n.measureMainStoreFiles("*.sst"), n.measureMainStoreFiles("0*.log"))
		}
	}
}
