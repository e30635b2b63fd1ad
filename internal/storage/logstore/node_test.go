package logstore

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/segmentlog"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	dataDirectory = "/node/data"
	sideDirectory = dataDirectory + "/side"
	// sideVolumeDirectory holds side/ if testNode.hasSideVolume is set.
	sideVolumeDirectory = "/bulk/files"
	testDiskBytes       = 64 << 20
	testTimeout         = time.Minute
)

// testNode is a log store and a side store on the fault layer, with a model of every group.
type testNode struct {
	t      *testing.T
	fs     *faultfs.FS
	files  *sidestore.Store
	store  *Store
	pool   *sidestore.ChunkPool
	logs   map[uint64]*Log
	models map[uint64]*modelLog
	// writer, if set, receives each write at once. Otherwise writes wait for commit.
	writer  *Writer
	pending []pendingWrite
	durable sync.WaitGroup
	pins    []*sidestore.Payload
	// upload, if set, never finishes. While it runs, dropped files become recycled files.
	upload *sidestore.Writer
	// maxSideBytes must be 0 for recycled files, which need ample space.
	maxSideBytes int64
	// maxCachedBytes is 1 unless a test changes it, so that side files take the steps of large ones.
	maxCachedBytes int64
	// maxMainBytes scales the segments.
	maxMainBytes int64
	// crashImageCount, if set, replaces the default number of images at each crash point.
	crashImageCount    int
	disableMaintenance bool
	// hasSideVolume puts the side files on a device of their own, as --side-dir does.
	hasSideVolume bool

	mutex sync.Mutex
	// candidates holds each group's last acknowledged state, then the state after each later write.
	candidates map[uint64][]modelLog
}

type pendingWrite struct {
	log   *Log
	write *Write
}

// newTestNode returns a node that is not open yet.
func newTestNode(t *testing.T, base vfs.FS, seed uint64) *testNode {
	return &testNode{
		t: t, fs: faultfs.New(base, seed), pool: sidestore.NewChunkPool(sidestore.ChunkBytes), maxSideBytes: testDiskBytes, maxMainBytes: testDiskBytes,
		maxCachedBytes: 1, models: map[uint64]*modelLog{}, candidates: map[uint64][]modelLog{},
	}
}

func startTestNode(t *testing.T) *testNode {
	n := newTestNode(t, vfs.NewMem(), 1)
	n.open()
	t.Cleanup(n.close)
	return n
}

func (n *testNode) openSideStore() *sidestore.Store {
	config := sidestore.Config{FS: n.fs, Directory: dataDirectory, MaxDiskBytes: n.maxSideBytes, MaxCachedBytes: n.maxCachedBytes}
	if n.hasSideVolume {
		config.SideDirectory, config.HasSideDevice = sideVolumeDirectory, true
	}
	files, err := sidestore.Open(config)
	require.NoError(n.t, err)
	return files
}

func (n *testNode) open() *Contents {
	n.files = n.openSideStore()
	require.NoError(n.t, n.openMainStore())
	return n.recoverLogs()
}

// openOnFullDisk is open with the steps that a node adds for a full disk.
func (n *testNode) openOnFullDisk() {
	n.files = n.openSideStore()
	require.NoError(n.t, n.files.OpenMainStore(dataDirectory+"/"+DirectoryName, n.openMainStore))
	n.recoverLogs()
	n.files.FinishStart()
}

func (n *testNode) openMainStore() (err error) {
	n.store, err = Open(Config{
		FS: n.files.MainStoreFS(), Directory: dataDirectory, Files: n.files, BootID: rand.Uint64(),
		MaxDiskBytes: n.maxMainBytes, MustExist: len(n.models) > 0, Logger: slog.New(slog.DiscardHandler),
		DisableMaintenance: n.disableMaintenance,
	})
	return err
}

func (n *testNode) recoverLogs() *Contents {
	contents, err := n.store.Recover()
	require.NoError(n.t, err)
	n.logs = map[uint64]*Log{}
	for _, replica := range contents.Replicas {
		n.logs[replica.Log.GroupID()] = replica.Log
	}
	return contents
}

func (n *testNode) close() {
	if n.store == nil {
		return
	}
	if n.writer != nil {
		n.writer.Close()
	}
	failure, err := n.store.getFailure(), n.store.Close()
	if failure == nil {
		require.NoError(n.t, err)
	}
	require.NoError(n.t, n.files.Close())
	n.store, n.writer, n.pins, n.pending, n.upload = nil, nil, nil, nil, nil
}

// kill stops the node as kill -9 would: the side directory stays as it is, synced or not.
func (n *testNode) kill() {
	n.injectError(faultfs.OperationRemove, "side/*", 0)
	n.close()
	require.NoError(n.t, n.fs.SetFaults(faultfs.Faults{}))
}

// injectError fails the next count matching operations, or all if count is 0.
func (n *testNode) injectError(operation faultfs.Operation, pathPattern string, count int) {
	rule := faultfs.Rule{Operations: []faultfs.Operation{operation}, PathPattern: pathPattern, Count: count, Error: faultfs.EIO}
	require.NoError(n.t, n.fs.SetFaults(faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

// stagePayload returns a pin on the payload, which it stages unless the node has it.
func (n *testNode) stagePayload(groupID uint64, label string) (*sidestore.Payload, error) {
	if payload := n.files.AcquireUpload(groupID, makeUploadID(label)); payload != nil {
		return payload, nil
	}
	data := makePayload(label)
	writer, err := n.files.Stage(sidestore.StageRequest{GroupID: groupID, UploadID: makeUploadID(label), SizeBytes: int64(len(data)), Class: scheduler.ClassImport})
	require.NoError(n.t, err)
	for part := range slices.Chunk(data, sidestore.ChunkBytes) {
		chunk, err := n.pool.Get(n.t.Context(), len(part))
		require.NoError(n.t, err)
		chunk.Seal(copy(chunk.Bytes(), part))
		require.NoError(n.t, writer.WriteChunk(chunk, nil))
		chunk.Release()
	}
	return writer.Finish(sidestore.ComputePayloadInfo(makeUploadID(label), data))
}

// queueWrite records that write takes its group to the model's current state.
func (n *testNode) queueWrite(log *Log, write *Write) {
	if write == nil {
		return
	}
	groupID := write.GroupID()
	n.mutex.Lock()
	if n.candidates[groupID] == nil {
		n.candidates[groupID] = []modelLog{{}}
	}
	n.candidates[groupID] = append(n.candidates[groupID], n.models[groupID].clone())
	n.mutex.Unlock()
	n.durable.Add(1)
	write.Listener = NewListener(func([]*Write) {
		defer n.durable.Done()
		n.mutex.Lock()
		defer n.mutex.Unlock()
		n.candidates[groupID] = n.candidates[groupID][1:]
	})
	n.pending = append(n.pending, pendingWrite{log, write})
	if n.writer != nil {
		n.writer.Submit(write)
	}
}

// commit makes the pending writes durable and drops the logs' caches, so that later reads use Pebble.
func (n *testNode) commit() error {
	if n.writer == nil {
		var writes []*Write
		for _, pending := range n.pending {
			writes = append(writes, pending.write)
		}
		if err := n.store.Commit(writes...); err != nil {
			return err
		}
	}
	n.durable.Wait()
	for _, pending := range n.pending {
		pending.log.Evict(pending.log.GetLast().Index)
	}
	n.pending = nil
	return nil
}

func (n *testNode) waitForUnlinks() {
	if n.upload != nil {
		synctest.Wait() // Recycled files stay.
		return
	}
	require.Eventually(n.t, func() bool { return n.files.GetStats().PendingUnlinkCount == 0 }, testTimeout, 100*time.Microsecond)
}

func readLogView(t *testing.T, log *Log, tombstone uint64, pending ...pendingWrite) logView {
	if log == nil {
		return logView{tombstone: tombstone}
	}
	base, last := log.GetBase(), log.GetLast()
	var entries strings.Builder
	require.NoError(t, log.VisitEntries(base.Index+1, last.Index, func(entry *Entry) bool {
		term, found := log.GetTerm(entry.Index)
		require.True(t, found)
		require.Equal(t, entry.Raft.Term, term, "term of index %d", entry.Index)
		entries.WriteString(formatEntry(entry.Index, term, entry.Raft.Data))
		return true
	}))
	records, err := listKeys(log, pending...)
	require.NoError(t, err)
	keys := map[byte]uint64{}
	for _, record := range records {
		keys[record.KeyHash[0]] = record.Result.Offset
	}
	term, vote, _ := log.GetHardState()
	return logView{
		replicaID: log.ReplicaID(), tombstone: tombstone, term: term, vote: vote,
		baseIndex: base.Index, baseTerm: base.Term, firstOffset: log.GetFirstOffset(), nextOffset: last.NextOffset,
		size: log.GetSize(), entries: entries.String(), keys: fmt.Sprint(keys),
	}
}

func readFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

// findSideDirectory returns the path of side/, which only one of the two volumes has.
func findSideDirectory(fs vfs.FS) string {
	if _, err := fs.Stat(sideDirectory); err == nil {
		return sideDirectory
	}
	return fs.PathJoin(sideVolumeDirectory, sidestore.DirectoryName)
}

// newFileChecker compares a side file with the bytes that the test staged. It bypasses the side store.
func newFileChecker(fs vfs.FS) FileChecker {
	return func(reference sidestore.Reference) (uint64, error) {
		data, err := readFile(fs, findSideDirectory(fs)+"/"+reference.Name.String())
		if err == nil && !bytes.Equal(data, makePayload(strings.TrimSpace(string(reference.PayloadInfo.UploadId)))) {
			err = fmt.Errorf("its %d bytes differ from the payload", len(data))
		}
		return uint64(len(data)), err
	}
}

// requireExactRecount checks that no reference dangles and that the size has not drifted (I1-I3).
func requireExactRecount(t *testing.T, store *Store, fs vfs.FS, groupID uint64, expected Size) {
	check, err := store.Recount(groupID, 0, 0, newFileChecker(fs))
	require.NoError(t, err)
	require.Empty(t, check.Errors)
	require.Equal(t, expected.TotalBytes(), check.VerifiedBytes)
	require.Equal(t, expected.SideFileCount, check.SideFileCount)
}

// requireConsistent compares an idle node without pins with its model, directory listing included (I6).
func (n *testNode) requireConsistent() {
	n.waitForUnlinks()
	var expectedFiles []string
	for _, groupID := range slices.Sorted(maps.Keys(n.models)) {
		model := n.models[groupID]
		require.Equal(n.t, model.getView(), readLogView(n.t, n.logs[groupID], model.tombstone), "group %d", groupID)
		if model.exists {
			requireExactRecount(n.t, n.store, n.fs, groupID, model.countSize())
		}
		expectedFiles = append(expectedFiles, model.listFiles(groupID)...)
	}
	require.ElementsMatch(n.t, expectedFiles, n.listSideFiles(), "the side directory differs from the references")
	require.Empty(n.t, n.files.ListDamaged())
}

func (n *testNode) listSideFiles() []string {
	names, err := n.fs.List(findSideDirectory(n.fs))
	require.NoError(n.t, err)
	return names
}

// listKeys returns the stored key records of log, followed by the unsaved ones that add to or replace them.
func listKeys(log *Log, pending ...pendingWrite) (records []*pb.KeyRecord, err error) {
	err = scanKeys(log.store.reader, makeGroupBounds(prefixKey, log.groupID), func(record *pb.KeyRecord) bool {
		records = append(records, record)
		return true
	})
	for _, unsaved := range pending {
		if unsaved.log == log {
			records = append(records, unsaved.write.GetKeys()...)
		}
	}
	return append(records, log.GetUntakenKeys()...), err
}

// moveEntriesToPebble stores all entries as format 1 did. No write may be pending.
func (n *testNode) moveEntriesToPebble() {
	s := n.store
	transaction, batch := &segmentlog.Transaction{}, s.db.NewBatch()
	for groupID, log := range n.logs {
		first, last := log.GetBase().Index+1, log.GetLast().Index
		require.NoError(n.t, s.VisitEntries(groupID, first, last, func(entry *Entry) bool {
			require.NoError(n.t, batch.Set(makeKey(prefixEntry, groupID, entry.Index), entry.Encode(), nil))
			transaction.DropEntries(groupID, entry.Index, entry.Index)
			return true
		}))
	}
	synced, err := s.segments.SyncTransaction(transaction, batch)
	require.NoError(n.t, err)
	recorded, err := synced.SyncRecord()
	require.NoError(n.t, err)
	require.NoError(n.t, recorded.Publish())
	s.mayHavePebbleEntries, s.lastPebbleIndexes = true, map[uint64]uint64{}
	require.NoError(n.t, s.CompactSegments(n.t.Context()))
}
