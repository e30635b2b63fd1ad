package node

import (
	"bytes"
	"runtime/debug"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// checkpointDelay lets a sweep checkpoint every replica, so that a restart reads no earlier entry into a cache.
const checkpointDelay = 11 * time.Second

// readCounter counts the file reads of a cluster by the kind of goroutine.
type readCounter struct{ onWorkers, scheduled, others atomic.Int64 }

func (c *readCounter) wrapFS(n *testNode) {
	n.baseFS = errorfs.Wrap(n.baseFS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileRead && operation.Kind != errorfs.OpFileReadAt {
			return nil
		}
		switch stack := debug.Stack(); {
		case bytes.Contains(stack, []byte("node.(*worker).run")):
			c.onWorkers.Add(1)
		case bytes.Contains(stack, []byte("ScheduleRead")):
			c.scheduled.Add(1)
		default:
			c.others.Add(1)
		}
		return nil
	}))
}

func (c *readCounter) reset() {
	c.onWorkers.Store(0)
	c.scheduled.Store(0)
	c.others.Store(0)
}

func generateRecords(count, sizeBytes int) (records [][]byte) {
	for index := range count {
		records = append(records, generateData(byte(index), sizeBytes))
	}
	return records
}

// missRecords stops node 2, appends records to each group, and empties the other nodes' caches.
func (c *testCluster) missRecords(groups []testGroup, records [][]byte) {
	c.nodes[2].stop()
	for _, g := range groups {
		g.appendRecords(records...)
	}
	time.Sleep(checkpointDelay)
	c.nodes[0].restart()
	c.nodes[1].restart()
	for _, g := range groups {
		g.moveLeader(c.nodes[0])
	}
	time.Sleep(time.Second)
}

func TestCatchUpReadsNothingOnAWorkerAndBoundsTheBytesInFlight(t *testing.T) {
	slow.SkipIfShort(t)
	const groupCount, recordBytes = 8, 16 << 10
	var reads readCounter
	budget, err := memory.NewBudget(memory.MinBudgetBytes)
	require.NoError(t, err)
	runCluster(t, func(t *testing.T, c *testCluster) {
		var groups []testGroup
		for range groupCount {
			groups = append(groups, c.createGroup())
		}
		records, follower := generateRecords(64, recordBytes), c.nodes[2]
		c.missRecords(groups, records)
		c.isolateNode(follower)
		follower.start()
		reads.reset()
		// With slow syncs, the follower's writer holds every byte that is in flight.
		follower.setFaults(faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Delay: 100 * time.Millisecond}}})
		c.network.Heal()
		var peakBytes int64
		for range 300 {
			time.Sleep(10 * time.Millisecond)
			peakBytes = max(peakBytes, follower.writer.GetQueuedBytes())
		}
		windowBytes := budget.GetShareBytes(memory.CatchUp) / peerWindowDivisor
		require.Greater(t, peakBytes, windowBytes/2)
		assert.LessOrEqual(t, peakBytes, windowBytes+2*replica.PieceBytes)

		follower.setFaults(faultfs.Faults{})
		for _, g := range groups {
			g.requireRecords(follower, 0, records...)
		}
		require.Zero(t, reads.onWorkers.Load())
		require.Positive(t, reads.scheduled.Load())
		waitUntil(t, "every piece is released", func() bool {
			b := c.nodes[0].catchUp
			b.mutex.Lock()
			defer b.mutex.Unlock()
			return len(b.peers) == 0
		})
	}, reads.wrapFS, func(n *testNode) { n.options.Memory = budget })
}

func TestKeyLookupsAndTruncationsReadNothingOnAWorker(t *testing.T) {
	slow.SkipIfShort(t)
	const recordCount, keyCount, recordBytes = 300, 2000, 1000
	var reads readCounter
	runCluster(t, func(t *testing.T, c *testCluster) {
		g := c.createGroup()
		makeOptions := func(index int) *api.AppendOptions { return &api.AppendOptions{IdempotencyKey: strconv.Itoa(index)} }
		// Each batch has two records, so the truncation ends inside an entry.
		var pending sync.WaitGroup
		for _, data := range generateRecords(recordCount/2, recordBytes) {
			pending.Add(1)
			c.nodes[0].Append(&api.AppendRequest{GroupId: g.id, Records: []*api.NewRecord{{Data: data}, {Data: data}}}, func(*api.AppendResponse) { pending.Done() })
			pending.Wait()
		}
		g.appendWithOptions([]byte("A"), makeImportOptions("job", "file"))
		g.appendWithOptions(nil, makeStreamOptions(0))
		g.appendPipelined(keyCount, makeOptions)
		var otherCount int64
		for name, operation := range map[string]func(){
			"append":       func() { require.True(t, g.appendWithOptions(nil, makeOptions(7)).Duplicate) },
			"import":       func() { require.True(t, g.appendWithOptions([]byte("A"), makeImportOptions("job", "file")).Duplicate) },
			"check import": func() { require.Equal(t, api.ImportCheck_STATE_SAVED, g.checkImport("job", "file", "A")) },
			"key":          func() { require.True(t, g.hasKey("7")) },
			"stream":       func() { require.NotNil(t, g.getStreamEnd()) },
			"truncation": func() {
				time.Sleep(time.Second) // A replica that lacked the entry would read at the heartbeat's truncation point.
				g.truncateBefore(recordCount/2 + 1)
			},
		} {
			time.Sleep(checkpointDelay)
			c.stopNodes()
			c.startNodes()
			g.getLeader()
			reads.reset()
			operation()
			g.getLeader() // The heartbeats of this read carry the truncation point.
			time.Sleep(time.Second)
			assert.Zero(t, reads.onWorkers.Load(), name)
			otherCount += reads.others.Load()
		}
		// The key pruner can fill a cache before any one operation.
		require.Positive(t, otherCount)
		c.requireCleanStop()
	}, reads.wrapFS)
}

func TestOnlyLongReadsOfOldRecordsWaitForTheDiskScheduler(t *testing.T) {
	const recordBytes = 16 << 10
	var reads readCounter
	runCluster(t, func(t *testing.T, c *testCluster) {
		g, records, follower := c.createGroup(), generateRecords(100, recordBytes), c.nodes[2]
		countScheduledReads := func(maxRecords int) int64 {
			follower.restart()
			g.requireRecords(follower, uint64(len(records)-1), records[len(records)-1])
			reads.reset()
			page, err := follower.Read(t.Context(), &api.ReadRequest{
				GroupId: g.id, Consistency: api.Consistency_CONSISTENCY_FOLLOWER, FromOffset: 1, MaxRecords: uint32(maxRecords), MaxBytes: maxPageBytes,
			})
			require.NoError(t, err)
			require.Len(t, page.Records, min(maxRecords, len(records)-1))
			for index, record := range page.Records {
				require.True(t, bytes.Equal(records[1+index], record.Data), "offset %d has wrong bytes", 1+index)
			}
			return reads.scheduled.Load()
		}
		g.appendRecords(records...)
		require.Zero(t, countScheduledReads(len(records)))
		time.Sleep(2 * coldAge)
		require.Zero(t, countScheduledReads(2))
		require.Positive(t, countScheduledReads(len(records)))
		require.Less(t, reads.others.Load(), reads.scheduled.Load())
	}, reads.wrapFS)
}

func TestCatchUpBudgetAlternatesPeersAndStartsUrgentPiecesAtOnce(t *testing.T) {
	var started []*replica.Piece
	b := newCatchUpBudget(2*maxPieceBytes*int64(pieceClassCount), func(read *pieceRead) { started = append(started, read.pieces...) })
	var pieces [4][3]replica.Piece
	for storeID := range pieces {
		for index := range pieces[storeID] {
			pieces[storeID][index] = replica.Piece{StoreID: uint64(storeID), EstimatedBytes: replica.PieceBytes}
			b.addPiece(&pieces[storeID][index], len(pieces))
		}
	}
	require.Len(t, started, b.maxReadCount)
	urgent := &replica.Piece{IsUrgent: true}
	b.addPiece(urgent, len(pieces))
	require.Same(t, urgent, started[len(started)-1])
	started = started[:len(started)-1]

	// Each piece fills its peer's window, so every peer gets one.
	for index := 0; index < len(started); index++ {
		b.finishRead(&pieceRead{pieces: started[index : index+1], sizesBytes: []int64{b.windowBytes}})
	}
	require.Len(t, started, len(pieces))
	b.releasePiece(&pieces[2][1])
	require.Len(t, started, len(pieces))
	b.releasePiece(&pieces[2][0])
	require.Len(t, started, len(pieces)+1)
	require.Same(t, &pieces[2][2], started[len(pieces)], "a released piece must be skipped")

	const storeCount = 100
	b.addPiece(&replica.Piece{}, storeCount)
	require.LessOrEqual(t, storeCount*b.windowBytes, b.shareBytes/2)
}

func TestCatchUpBudgetBatchesSmallPiecesAndRequeuesUnreadOnes(t *testing.T) {
	const pieceCount, sizeBytes, piecesPerRead = 1000, 400, replica.PieceBytes / minPieceDiskBytes
	var reads []*pieceRead
	b := newCatchUpBudget(16*maxPieceBytes, func(read *pieceRead) { reads = append(reads, read) })
	for range pieceCount {
		b.addPiece(&replica.Piece{EstimatedBytes: sizeBytes}, 3)
	}
	readPieces := map[*replica.Piece]bool{}
	for index := 0; index < len(reads); index++ {
		read := reads[index]
		require.LessOrEqual(t, len(read.pieces), piecesPerRead)
		// Each full read ends early, as it does after pieces that exceed their estimates.
		for _, piece := range read.pieces[:min(len(read.pieces), piecesPerRead/2)] {
			require.False(t, readPieces[piece], "a piece was read twice")
			readPieces[piece], read.sizesBytes = true, append(read.sizesBytes, sizeBytes)
		}
		b.finishRead(read)
	}
	require.Len(t, readPieces, pieceCount, "the window holds all pieces without an acknowledgement")
	require.Less(t, len(reads), 3*pieceCount/piecesPerRead)
	for piece := range readPieces {
		b.releasePiece(piece)
	}
	require.Empty(t, b.peers)
}
