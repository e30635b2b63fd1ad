package replica

import (
	"encoding/binary"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	benchmarkStoreCount = 3
	// A round of 2 ms at 150,000 writes/s has about this many requests.
	benchmarkRoundAppendCount = 200
	benchmarkRoundsPerTick    = 50
	benchmarkTurnReplicas     = 128
)

// benchmarkHost connects Sets on one goroutine. Its writes count as durable without reaching the store.
type benchmarkHost struct {
	Host
	set   *Set
	hosts *[benchmarkStoreCount]benchmarkHost
	clock clock.Observation
	// inbox holds the work of the next turn.
	inbox   []benchmarkTask
	encoded []byte
	decoder Decoder
	// sentCounts counts the sent envelopes by kind.
	sentCounts [raftgroup.KindWatch + 1]int
	// pieces are never read.
	pieces []*Piece
}

type benchmarkTask struct {
	fromStore uint64
	envelope  []byte
	write     *logstore.Write
	append    *Append
}

func (h *benchmarkHost) postTask(task benchmarkTask) { h.inbox = append(h.inbox, task) }

func (h *benchmarkHost) Send(storeID uint64, envelope *Envelope) {
	h.sentCounts[envelope.Kind]++
	h.encoded = envelope.AppendTo(h.encoded[:0])
	h.hosts[storeID-1].postTask(benchmarkTask{fromStore: h.set.StoreID, envelope: slices.Clone(h.encoded)})
}

func (h *benchmarkHost) Submit(write *logstore.Write) {
	h.postTask(benchmarkTask{write: write})
}

func (h *benchmarkHost) GetStore(storeID uint64) StoreStatus {
	status := StoreStatus{Live: true}
	if storeID > 0 {
		status.ProducerLimitSteps = h.hosts[storeID-1].set.GetProducerLimitSteps()
	}
	return status
}

func (h *benchmarkHost) IsBacklogged() bool                  { return false }
func (h *benchmarkHost) GetAddress(uint64) string            { return "" }
func (h *benchmarkHost) GetClusterVersion() uint32           { return pb.MaxClusterVersion }
func (h *benchmarkHost) GetClock(uint64) *clock.Observation  { return &h.clock }
func (h *benchmarkHost) Now() time.Time                      { return time.Time{} }
func (h *benchmarkHost) ReplicaChanged(_, _ *pb.Descriptor)  {}
func (h *benchmarkHost) ReadPiece(piece *Piece)              { h.pieces = append(h.pieces, piece) }
func (h *benchmarkHost) Elected(bool)                        {}
func (h *benchmarkHost) GetDefaultRetention() *api.Retention { return nil }
func (h *benchmarkHost) IsDefaultRetentionCurrent() bool     { return true }

func (h *benchmarkHost) prefetch(tasks []benchmarkTask) {
	groupIDs := make([]uint64, 0, PrefetchCount)
	for _, task := range tasks {
		groupID, _ := binary.Uvarint(task.envelope)
		if task.write != nil {
			groupID = task.write.GroupID()
		} else if task.append != nil {
			groupID = task.append.Target.GroupID
		}
		groupIDs = append(groupIDs, groupID)
	}
	h.set.Prefetch(groupIDs)
}

func (h *benchmarkHost) runTurn() {
	taskCount := len(h.inbox)
	for index, task := range h.inbox {
		if index%PrefetchCount == 0 {
			h.prefetch(h.inbox[index:min(index+PrefetchCount, taskCount)])
		}
		switch {
		case task.write != nil:
			h.set.CompleteWrite(task.write)
			task.write.Recycle()
		case task.append != nil:
			h.set.Append(task.append)
		default:
			envelope, _, _ := h.decoder.Decode(task.envelope)
			h.set.Receive(task.fromStore, envelope)
		}
		if h.set.CountDirty() >= benchmarkTurnReplicas {
			h.set.Process()
		}
	}
	h.inbox = slices.Delete(h.inbox, 0, taskCount)
	h.set.Process()
}

// startBenchmarkHosts creates the groups from MetaGroupID+1 on. Host groupID % benchmarkStoreCount leads each.
func startBenchmarkHosts(b testing.TB, groupCount uint64) *[benchmarkStoreCount]benchmarkHost {
	logger := slog.New(slog.DiscardHandler)
	files, err := sidestore.Open(sidestore.Config{FS: vfs.NewMem(), Directory: "/", Logger: logger})
	require.NoError(b, err)
	store, err := logstore.Open(logstore.Config{FS: files.MainStoreFS(), Directory: "/", Files: files, BootID: 1, Logger: logger})
	require.NoError(b, err)
	b.Cleanup(func() {
		require.NoError(b, store.Close())
		files.Close()
	})
	hosts := new([benchmarkStoreCount]benchmarkHost)
	var members []*pb.Member
	for index := range hosts {
		h, storeID := &hosts[index], uint64(index+1)
		h.hosts, h.set = hosts, NewSet(Config{StoreID: storeID, Store: store, Host: h, Random: rand.New(rand.NewPCG(storeID, 0)), Logger: logger})
		members = append(members, &pb.Member{ReplicaId: storeID, StoreId: storeID})
	}
	for groupID := uint64(MetaGroupID + 1); groupID <= MetaGroupID+groupCount; groupID++ {
		for index := range hosts {
			hosts[index].set.Create(&pb.Descriptor{GroupId: groupID, Index: 1, Members: members}, func() {})
		}
		hosts[groupID%benchmarkStoreCount].set.Campaign(groupID)
	}
	for range 20 {
		for index := range hosts {
			hosts[index].runTurn()
		}
	}
	return hosts
}

// BenchmarkAppend measures what three replicas spend on one request of 256 bytes, without network and disk.
func BenchmarkAppend(b *testing.B) {
	for _, groupCount := range []uint64{200, 20_000} {
		b.Run(fmt.Sprintf("groups=%d", groupCount), func(b *testing.B) { runAppendBenchmark(b, groupCount) })
	}
}

func runAppendBenchmark(b *testing.B, groupCount uint64) {
	hosts, random := startBenchmarkHosts(b, groupCount), rand.New(rand.NewPCG(1, 2))
	records := pb.AppendRecord(nil, nil, make([]byte, 256))
	done := func(_ *Append, err *api.Error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	for sequence := uint64(1); b.Loop(); sequence++ {
		groupID := MetaGroupID + 1 + random.Uint64N(groupCount)
		batch := &pb.Batch{RecordCount: 1, InlineBytes: 256, Records: records, ProducerId: 1, Sequence: sequence, MinSequence: sequence}
		hosts[groupID%benchmarkStoreCount].postTask(benchmarkTask{append: &Append{Target: Target{GroupID: groupID}, Batch: batch, Done: done}})
		if sequence%benchmarkRoundAppendCount != 0 {
			continue
		}
		for index := range hosts {
			hosts[index].runTurn()
			if sequence%(benchmarkRoundAppendCount*benchmarkRoundsPerTick) == 0 {
				hosts[index].set.Tick()
			}
		}
	}
}
