package node

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/testing/slow"
)

func TestScrubPassTakesAtMostItsPeriod(t *testing.T) {
	const stepCount = 1 << 16
	for passBytes, expected := range map[int64]time.Duration{1 << 30: 256 * time.Second, 10 << 40: scrubPeriod, 100 << 40: scrubPeriod} {
		synctest.Test(t, func(t *testing.T) {
			pacer, startTime := newScrubPacer(t.Context(), passBytes), time.Now()
			for range stepCount {
				time.Sleep(expected / stepCount / 2) // The read's own duration.
				require.NoError(t, pacer.waitForBytes(int(passBytes/stepCount)))
			}
			require.InDelta(t, expected, time.Since(startTime), float64(minScrubDelay))
		})
	}
}

func TestDelayedScrubLimitsItsBurst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pacer := newScrubPacer(t.Context(), 0)
		time.Sleep(time.Hour)
		startTime := time.Now()
		for range 301 {
			require.NoError(t, pacer.waitForBytes(minScrubBytesPerSecond))
		}
		require.Equal(t, 300*time.Second-maxScrubLag, time.Since(startTime))
	})
}

func (n *testNode) getSavedScrubPosition(valueName string) scrubPosition {
	return loadScrubCursor(n.Node, valueName).position
}

// saveScrubPosition acts as a pass that has run for scrubSaveInterval.
func (n *testNode) saveScrubPosition(valueName string, position scrubPosition) {
	cursor := loadScrubCursor(n.Node, valueName)
	cursor.saveTime = time.Now().Add(-scrubSaveInterval)
	cursor.setPosition(position)
}

func TestScrubOfSideFilesContinuesAfterAStart(t *testing.T) {
	slow.SkipIfShort(t)
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		first, _ := createGroupWithPayload(c)
		createGroupWithPayload(c)
		n.restart()
		// The pass stalls in its first file until a save is due, and then in its second.
		operations := []faultfs.Operation{faultfs.OperationRead}
		names := n.listSideFiles()
		secondRule := faultfs.Rule{Operations: operations, PathPattern: names[1], Stall: true}
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: operations, PathPattern: names[0], Stall: true}, secondRule}})
		time.Sleep(scrubSaveInterval)
		n.setFaults(faultfs.Faults{Rules: []faultfs.Rule{secondRule}})
		waitUntil(t, "the position is saved", func() bool { return n.getSavedScrubPosition(fileScrubValueName)[0] == first.id })
		image := n.takeCrashImage(1)
		n.setFaults(faultfs.Faults{})
		n.stop()
		n.baseFS = image
		for _, name := range names {
			n.writeFile("side/"+name, 0, []byte("altered"))
		}
		c.isolateNode(n)
		n.start()
		waitUntil(t, "the pass ends", func() bool { return n.getSavedScrubPosition(fileScrubValueName) == scrubPosition{} })
		require.EqualValues(t, 1, n.GetStatus().DamagedFileCount)
		waitUntil(t, "the next pass reads the first file", func() bool { return n.GetStatus().DamagedFileCount == 2 })
		c.network.Heal()
		waitUntil(t, "the files are repaired", func() bool { return n.GetStatus().DamagedFileCount == 0 })
	})
}

func TestScrubOfSegmentsContinuesAfterAStart(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		n := c.nodes[1]
		c.createAppliedGroup(1)
		n.restart() // It ends segment 0.
		_, records := c.createAppliedGroup(3)
		n.saveScrubPosition(segmentScrubValueName, scrubPosition{1}) // Only segment 0 remains.
		n.restart()
		n.damageEntries(records[1])
		waitUntil(t, "the pass ends", func() bool { return n.getSavedScrubPosition(segmentScrubValueName) == scrubPosition{} })
		time.Sleep(mainStoreScrubInterval / 2)
		require.Zero(t, n.GetStatus().RepairedEntryCount)
		n.waitForRepairs(1)
	})
}

func TestMalformedScrubPositionRestartsThePass(t *testing.T) {
	runDamageTest(t, func(t *testing.T, c *testCluster) {
		n, write := c.nodes[1], &logstore.Write{}
		_, data := createGroupWithPayload(c)
		write.SetValue(fileScrubValueName, []byte("malformed"))
		require.NoError(t, n.writer.Commit(t.Context(), write))
		n.restart()
		require.Zero(t, n.getSavedScrubPosition(fileScrubValueName))
		n.flipBit(data)
		waitUntil(t, "the file is repaired", func() bool { return n.hasIntactSideFile(data) })
	})
}

func TestScrubPositionWaitsForVersionIntervalAndSpace(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const valueName = "test-cursor"
		c := newCluster(t)
		c.startNodes()
		c.joinNodesAtVersion(pb.ClusterVersion4)
		n := c.nodes[0]
		n.saveScrubPosition(valueName, scrubPosition{1, 2})
		require.Zero(t, n.getSavedScrubPosition(valueName))

		require.NoError(t, n.RaiseClusterVersion(pb.ClusterVersion5, pb.ClusterVersion5))
		cursor := loadScrubCursor(n.Node, valueName)
		cursor.setPosition(scrubPosition{1, 2})
		cursor.setPosition(scrubPosition{})
		value, err := n.store.GetValue(valueName)
		require.NoError(t, err)
		require.Empty(t, value, "a short pass must write nothing")

		n.saveScrubPosition(valueName, scrubPosition{1, 2})
		fillToLevel(disk.SpaceWritesRefused, n)
		n.saveScrubPosition(valueName, scrubPosition{3, 4})
		require.Equal(t, scrubPosition{1, 2}, n.getSavedScrubPosition(valueName))
	})
}
