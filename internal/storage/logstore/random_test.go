package logstore

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// generateEntry depends only on index and term, as Raft guarantees. The few labels
// make one payload appear at several indexes.
func generateEntry(index, term uint64) string {
	random := rand.New(rand.NewPCG(index, term))
	switch random.IntN(8) {
	case 0:
		return "-"
	case 1, 2, 3:
		return "@" + string(rune('a'+random.IntN(12)))
	case 4:
		return fmt.Sprint(random.IntN(6000))
	}
	return fmt.Sprintf("%d,0,%d", random.IntN(100), random.IntN(100))
}

func generateAppend(random *rand.Rand, groupID uint64, model *modelLog) string {
	first := model.getLastIndex() + 1
	if random.IntN(3) == 0 {
		first -= random.Uint64N(min(first-model.appliedIndex, 4))
	}
	term, count := model.getTerm(first-1)+random.Uint64N(2), 1+random.Uint64N(4)
	if random.IntN(40) == 0 {
		count += maxPointDeletes
	}
	line := fmt.Sprintf("append g%d index=%d term=%d", groupID, first, term)
	for index := first; index < first+count; index++ {
		line += " " + generateEntry(index, term)
	}
	return line
}

func generateCommand(random *rand.Rand, n *testNode) string {
	groupID := 2 + random.Uint64N(3)
	model := n.models[groupID]
	if model == nil || !model.exists {
		return fmt.Sprintf("create g%d", groupID)
	}
	switch choice := random.IntN(100); {
	case choice < 50:
		return generateAppend(random, groupID, model)
	case choice < 65:
		nextOffset := model.getNextOffset(model.getLastIndex())
		return fmt.Sprintf("truncate g%d before=%d", groupID, nextOffset-random.Uint64N(min(nextOffset+1, 12)))
	case choice < 69:
		index := model.appliedIndex + 1 + random.Uint64N(8)
		return fmt.Sprintf("snapshot g%d index=%d term=%d", groupID, index, model.baseTerm+random.Uint64N(2))
	case choice < 72:
		return fmt.Sprintf("remove g%d", groupID)
	case choice < 76:
		return fmt.Sprintf("vote g%d term=%d", groupID, model.term+1)
	case choice < 82:
		return fmt.Sprintf("key g%d id=%d offset=%d", groupID, random.IntN(4), random.IntN(1000))
	case choice < 86:
		return fmt.Sprintf("pin g%d @%c", groupID, 'a'+random.IntN(12))
	}
	return [...]string{"commit", "commit", "commit", "commit", "checkpoint", "checkpoint", "compact", "commit"}[random.IntN(8)]
}

// requireOffsetsFound compares the store's search with a linear scan of the model.
func requireOffsetsFound(n *testNode, random *rand.Rand) {
	for groupID := uint64(2); groupID <= 4; groupID++ {
		if log := n.logs[groupID]; log != nil {
			offset := log.GetFirstOffset() + random.Uint64N(log.GetLast().NextOffset-log.GetFirstOffset()+1)
			position, err := n.store.FindOffset(groupID, log.GetBase(), log.GetLast(), offset)
			require.NoError(n.t, err)
			require.Equal(n.t, n.models[groupID].findThroughIndex(offset), position.Index, "offset %d", offset)
		}
	}
}

// The background Writer commits while the history goes on, so writes of one group
// wait behind links, share batches and race with unlinks.
func TestRandomHistoriesMatchModel(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(*modelSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			n := newTestNode(t, vfs.NewMem(), 1)
			n.maxMainBytes = smallSegmentsDiskBytes << (seed % 4)
			n.open()
			t.Cleanup(n.close)
			runRandomHistory(n, rand.New(rand.NewPCG(seed, 0)), seed%3 == 0)
		})
	}
}

func runRandomHistory(n *testNode, random *rand.Rand, hasFormat1Entries bool) {
	const roundCount, commandsPerRound, operationsPerImage = 3, 60, 50
	var script strings.Builder
	defer func() {
		if n.t.Failed() {
			n.t.Log(script.String())
		}
	}()
	recorder := newCrashRecorder(n)
	var operationCount atomic.Int64
	n.fs.SetObserver(func(event faultfs.Event) {
		if operationCount.Add(1)%operationsPerImage == 0 {
			recorder.recordImages("before "+event.String(), 1)
		}
	})
	for range roundCount {
		n.writer = NewWriter(n.store)
		for range commandsPerRound {
			line := generateCommand(random, n)
			fmt.Fprintf(&script, "%.200s\n", line)
			n.runCommand(line)
			for groupID, log := range n.logs {
				model := n.models[groupID]
				expected, actual := model.getView(), readLogView(n.t, log, model.tombstone, n.pending...)
				if line != "commit" {
					// Until a snapshot's write is durable, the log still finds the keys that it drops.
					expected.keys, actual.keys = "", ""
				}
				require.Equal(n.t, expected, actual, "group %d", groupID)
			}
		}
		n.runScript("commit\nunpin")
		if hasFormat1Entries {
			n.runCommand("format1")
		}
		n.requireConsistent()
		requireOffsetsFound(n, random)
		n.runScript("kill\nopen")
		n.requireConsistent()
		recorder.checkImages()
	}
}
