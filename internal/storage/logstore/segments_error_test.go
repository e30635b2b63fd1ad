package logstore

import (
	"fmt"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// segmentLifeCycle creates, rewrites, reuses and removes segments.
const segmentLifeCycle = `
	append g2 index=6 term=2 9000
	append g3 index=6 term=2 400
	commit
	truncate g2 before=5
	commit
	checkpoint
	append g3 index=6 term=3 9000
	commit
	compact
	append g2 index=7 term=2 9000
	commit
	truncate g2 before=6
	truncate g3 before=4
	commit
	compact`

// runUntilFailure continues after a failed checkpoint or rewrite, as the maintenance does, and ends at a failed commit.
func (n *testNode) runUntilFailure(script string) {
	for line := range strings.Lines(script) {
		switch strings.TrimSpace(line) {
		case "commit":
			if n.commit() != nil {
				return
			}
		case "checkpoint":
			_ = n.store.WriteCheckpoint(n.t.Context())
		case "compact":
			_ = n.store.CompactSegments(n.t.Context())
		default:
			n.runCommand(line)
		}
	}
}

// adoptRecoveredState makes the candidate that a restart found the acknowledged state.
func (n *testNode) adoptRecoveredState() {
	for groupID, candidates := range n.candidates {
		actual := readLogView(n.t, n.logs[groupID], 0)
		index := slices.IndexFunc(candidates, func(candidate modelLog) bool { return candidate.getView() == actual })
		require.GreaterOrEqual(n.t, index, 0, "group %d is %+v", groupID, actual)
		n.models[groupID], n.candidates[groupID] = new(candidates[index].clone()), candidates[index:index+1]
	}
}

// After each error the process restarts without a power loss, so it can still read what a failed
// sync has lost. Whatever it then builds on must survive a power loss.
func TestErrorAtEveryOperationOnSegments(t *testing.T) {
	slow.SkipIfShort(t)
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	for _, rule := range []faultfs.Rule{
		{PathPattern: "segment-*", Operations: []faultfs.Operation{faultfs.OperationSync}},
		{PathPattern: "segment-*", Operations: []faultfs.Operation{faultfs.OperationWrite}},
		{PathPattern: "segment-*", Operations: []faultfs.Operation{faultfs.OperationCreate, faultfs.OperationRename, faultfs.OperationRemove}},
		{PathPattern: "0*.log", Operations: []faultfs.Operation{faultfs.OperationWrite, faultfs.OperationSync}},
		{PathPattern: DirectoryName, Operations: []faultfs.Operation{faultfs.OperationSyncDirectory}},
	} {
		t.Run(fmt.Sprint(rule.Operations, rule.PathPattern), func(t *testing.T) {
			t.Parallel()
			rule.Count, rule.Error = 1, faultfs.EIO
			// Most writes are those of zeros, so the step grows.
			for wasInjected := true; wasInjected && !t.Failed(); rule.SkipCount += 1 + rule.SkipCount/12 {
				synctest.Test(t, func(t *testing.T) { wasInjected = checkInjectedError(t, rule) })
			}
			require.Greater(t, rule.SkipCount, 2)
		})
	}
}

func checkInjectedError(t *testing.T, rule faultfs.Rule) (wasInjected bool) {
	defer func() {
		if t.Failed() {
			t.Logf("the error followed %d operations", rule.SkipCount)
		}
	}()
	n := newTestNode(t, vfs.NewMem(), uint64(rule.SkipCount))
	n.maxMainBytes = smallSegmentsDiskBytes
	n.runScript(interleavedLogs)
	defer n.close()
	var matchCount atomic.Int64
	n.fs.SetObserver(func(event faultfs.Event) {
		if isMatch, _ := path.Match(rule.PathPattern, path.Base(event.Path)); isMatch && slices.Contains(rule.Operations, event.Operation) {
			matchCount.Add(1)
		}
	})
	require.NoError(t, n.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
	n.runUntilFailure(segmentLifeCycle)
	wasInjected = int(matchCount.Load()) > rule.SkipCount
	require.NotErrorIs(t, n.store.getFailure(), ErrDamaged, "an I/O error must not discard the store")
	require.NoError(t, n.fs.SetFaults(faultfs.Faults{}))
	n.runScript("close\nopen")
	n.adoptRecoveredState()
	recorder := newCrashRecorder(n)
	recorder.recordImages("after the restart", 1)
	n.runScript("checkpoint\ncompact")
	recorder.recordImages("after a compaction", 1)
	recorder.checkImages()
	return wasInjected
}

// One altered bit costs at most one entry's contents, and no vote, term or index.
func TestDamagedSegmentNeverGivesOtherData(t *testing.T) {
	skipEnumerationInRaceBuild(t)
	t.Parallel()
	n := newTestNode(t, vfs.NewMem(), 1)
	n.maxMainBytes = smallSegmentsDiskBytes
	n.runScript(interleavedLogs + "\ntruncate g2 before=2\ncommit\ncompact\nappend g3 index=6 term=2 9000\ncommit\nappend g2 index=6 term=2 9000\ncommit")
	n.runScript("vote g2 term=3\ncommit")
	image, err := n.fs.CrashImage(1)
	require.NoError(t, err)
	n.close()
	directory := dataDirectory + "/" + DirectoryName
	names, err := image.List(directory)
	require.NoError(t, err)
	damagedCount := 0
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "segment-") }) {
		data, err := image.UnsafeGetFileDataBuffer(directory + "/" + name)
		require.NoError(t, err)
		for offset := 0; offset < min(len(data), 16<<10); offset += 1 + offset%61 + offset/16 {
			data[offset] ^= 1 << (offset % 8)
			entryCount, err := n.countDamagedEntries(image)
			require.NoError(t, err, "%s, offset %d", name, offset)
			require.LessOrEqual(t, entryCount, 1, "%s, offset %d", name, offset)
			damagedCount += entryCount
			data[offset] ^= 1 << (offset % 8)
		}
	}
	require.Greater(t, damagedCount, 50)
}

// countDamagedEntries opens a read-only store on fs, whose logs must otherwise equal the models.
func (n *testNode) countDamagedEntries(fs vfs.FS) (damagedCount int, err error) {
	store, err := Open(Config{FS: fs, Directory: dataDirectory, ReadOnly: true, MaxDiskBytes: testDiskBytes, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		return 0, err
	}
	defer store.Close()
	replicas, err := store.loadReplicas(store.reader)
	if err != nil {
		return 0, err
	}
	require.Len(n.t, replicas, len(n.models))
	for _, replica := range replicas {
		log, model, previousCount := replica.Log, n.models[replica.Log.GroupID()], damagedCount
		term, vote, _ := log.GetHardState()
		require.Equal(n.t, []uint64{model.term, model.vote, model.baseIndex, model.getLastIndex()}, []uint64{term, vote, log.GetBase().Index, log.GetLast().Index})
		for i, expected := range model.entries {
			index := model.baseIndex + 1 + uint64(i)
			entryTerm, _ := log.GetTerm(index)
			require.Equal(n.t, expected.term, entryTerm)
			if entry, err := log.GetEntry(index); AsDamagedEntry(err) != nil {
				damagedCount++
			} else {
				require.NoError(n.t, err)
				require.Equal(n.t, string(expected.data), string(entry.Raft.Data))
			}
		}
		if damagedCount == previousCount {
			require.Equal(n.t, model.getView(), readLogView(n.t, log, 0))
		}
	}
	return damagedCount, nil
}
