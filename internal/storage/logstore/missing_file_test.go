package logstore

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
)

// appendMissingFile appends an entry to group 1 whose staged file was removed. No other file may exist.
func (n *testNode) appendMissingFile(index, term uint64) {
	label := fmt.Sprintf("@missing%d-%d", index, term)
	n.runCommand("pin g1 " + label)
	require.NoError(n.t, n.fs.Remove(sideDirectory+"/"+n.listSideFiles()[0]))
	n.runCommand(fmt.Sprintf("append g1 index=%d term=%d %s", index, term, label))
}

// startBlockedNode blocks group 1 on the file of index 2 and term 2, with bulk writes through index 32 behind it.
// Only files of term 3 exist. The test fails if a batch leaves any other reference at index 2, which a crash would keep.
func startBlockedNode(t *testing.T) *testNode {
	n := startTestNode(t)
	n.runScript("create g1\ncommit")
	n.store.config.OnSync = func(SyncPosition) error {
		value, err := getValue(n.store.db, makeKey(prefixReference, 1, 2))
		if len(value) > 0 {
			assert.Equal(t, appendUint64s(nil, 3), value[:8], "a reference to a missing file is durable")
		}
		return err
	}
	n.writer = NewWriter(n.store)
	n.appendMissingFile(2, 2)
	for index := 3; index <= 32; index++ {
		n.runCommand(fmt.Sprintf("append g1 index=%d term=2 200000", index))
	}
	time.Sleep(time.Second)
	return n
}

func (n *testNode) requireConsistentAfterRestart() {
	n.runScript("commit\nunpin")
	time.Sleep(time.Second)
	require.Zero(n.t, n.writer.queuedBytes.Load())
	n.runScript("close\nopen")
	n.requireConsistent()
}

func TestNoBatchStoresADroppedEntryWithAMissingFile(t *testing.T) {
	for name, dropEntry := range map[string]func(*testNode){
		"drop": func(n *testNode) {
			firstIndex, err := n.logs[1].DropBlockedEntries(n.pending[0].write)
			require.NoError(n.t, err)
			require.EqualValues(n.t, 2, firstIndex)
			n.models[1].entries = nil
			n.queueWrite(n.logs[1], n.logs[1].TakeWrite())
		},
		"overwrite": func(n *testNode) { n.runCommand("append g1 index=2 term=3 10") },
		"snapshot":  func(n *testNode) { n.runCommand("snapshot g1 index=40 term=3") },
		"removal":   func(n *testNode) { n.runCommand("remove g1") },
		"overwrite with a slow link": func(n *testNode) {
			rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationRename}, PathPattern: "side/*", Delay: time.Second}
			require.NoError(n.t, n.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
			n.runCommand("append g1 index=2 term=3 @a @b")
		},
		"overwrite with a missing file": func(n *testNode) {
			n.appendMissingFile(2, 4)
			time.Sleep(time.Second)
			n.runCommand("append g1 index=2 term=5 10")
		},
		"commit index before its overwrite": func(n *testNode) {
			n.logs[1].SetHardState(0, 0, 2)
			time.Sleep(time.Second)
			n.runCommand("append g1 index=2 term=3 10")
		},
		"committed overwrite submitted late": func(n *testNode) { n.submitCommittedLate("append g1 index=2 term=3 10") },
		"snapshot submitted late":            func(n *testNode) { n.submitCommittedLate("snapshot g1 index=2 term=3") },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				n := startBlockedNode(t)
				dropEntry(n)
				n.requireConsistentAfterRestart()
			})
		})
	}
}

// submitCommittedLate runs line, raises the commit index of group 1 to 2, and submits the write of line 1 s later.
func (n *testNode) submitCommittedLate(line string) {
	writer := n.writer
	n.writer = nil
	n.runCommand(line)
	n.writer = writer
	n.logs[1].SetHardState(0, 0, 2)
	require.Nil(n.t, n.logs[1].TakeWrite())
	time.Sleep(time.Second)
	writer.Submit(n.pending[len(n.pending)-1].write)
}

func TestWriteThatDropsItsOwnMissingFileIsNotBlocked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := startTestNode(t)
		n.runScript("create g1\ncommit\npin g1 @a")
		require.NoError(t, n.fs.Remove(sideDirectory+"/"+n.listSideFiles()[0]))
		n.writer = NewWriter(n.store)
		n.appendEntries(n.logs[1], n.models[1], n.parseCommand([]string{"append", "g1", "index=2", "term=2", "@a"}))
		n.runCommand("append g1 index=2 term=3 10")
		time.Sleep(time.Second)
		require.Zero(t, n.writer.queuedBytes.Load())
		n.requireConsistentAfterRestart()
	})
}

func TestMergedWritesLeaveTheFilesOfAnotherGroupAlone(t *testing.T) {
	n := startTestNode(t)
	n.runScript("create g1\ncreate g2\ncommit")
	var writes []*Write
	for _, line := range []string{"append g1 index=2 term=2 @a", "append g2 index=2 term=2 @b", "append g1 index=3 term=2 @c"} {
		n.runCommand(line)
		writes = append(writes, n.pending[len(n.pending)-1].write)
	}
	require.NoError(t, n.store.linkFiles(writes))
	writes[0].takeChanges(writes[2])
	require.Len(t, writes[0].files, 2)
	require.EqualValues(t, 2, writes[1].files[0].Name().GroupID)
}
