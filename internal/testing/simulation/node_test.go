package simulation

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

const (
	dataDirectory = "/data"
	maxTurnDelay  = 300 * time.Microsecond
	// mainStoreScaleBytes selects Pebble's smallest memtable, which makes a restart cheap, and segments of 16 commits.
	mainStoreScaleBytes = 4 << 20
)

// node is one store. It implements replica.Host.
type node struct {
	c    *cluster
	id   uint64
	disk *vfs.MemFS
	// process is nil while the node is down.
	*process
	isLost, isHeldDown bool
	wall               wallClock
	// maxCommitDelay is the longest that a commit waits, and again the longest until it completes.
	maxCommitDelay time.Duration
	diskFaults     faultfs.Faults
	// damagedUploads holds the upload IDs of the files that the harness has damaged.
	damagedUploads map[string]bool
	// votes holds the votes and vote requests that each replica has sent.
	votes map[replicaKey][]vote
	// votesAtRollback and indexesAtRollback are votes and cluster.acknowledgedIndexes at the last start from a copy, which may lack them.
	votesAtRollback   map[replicaKey][]vote
	indexesAtRollback map[acknowledgementKey]uint64
	// confirmations is nil unless the node has started from a copy.
	confirmations *peerConfirmations
	race          raceState
}

// process is the state of a node that a crash discards.
type process struct {
	bootID uint64
	fs     *faultfs.FS
	files  *sidestore.Store
	store  *logstore.Store
	set    *replica.Set
	// hasKeyFilter is set by the first key read, because no run has the misses that make a build due.
	hasKeyFilter bool
	// decoder reuses its memory, so a Set that retains a message fails.
	decoder replica.Decoder

	inbox                                          []func()
	isTurnScheduled, isTickDue                     bool
	isPaused, isDraining, isDegraded, isBacklogged bool
	// afterTurn holds the callbacks' work, which runs once the checkers know the turn's entries.
	afterTurn []func()

	writes                             []*logstore.Write
	isCommitting                       bool
	isDiskStalled, areFetchesSuspended bool
	snapshotFetch                      *replica.SnapshotFetch
	minCommitDelay                     time.Duration
	// commitStart is when the oldest write began to wait.
	commitStart time.Duration
	// crashPoint, if set, is the operation of the next commit before which power is lost.
	crashPoint faultfs.Operation
	// failsWALSync makes the next commit's WAL sync fail.
	failsWALSync bool
	// hasFailed means that a directory sync has stopped the side store, which stops the node.
	hasFailed atomic.Bool

	pieces pieceState

	peers          map[uint64]*peerView
	clocks         map[uint64]*clock.Observation
	reportedStatus replica.StoreStatus
	// checkedIndexes holds the applied index through which each replica was checked.
	checkedIndexes map[replicaKey]uint64
	// unansweredCount is the number of requests whose callbacks have not run.
	unansweredCount int
}

type replicaKey struct{ groupID, replicaID uint64 }

func (c *cluster) addNode() *node {
	n := &node{
		c: c, id: uint64(len(c.nodes) + 1), disk: vfs.NewMem(), maxCommitDelay: time.Millisecond,
		damagedUploads: map[string]bool{}, votes: map[replicaKey][]vote{},
	}
	c.nodes = append(c.nodes, n)
	// An existing ballast file keeps every start and crash image from creating a large one.
	c.checkNoError(n.disk.MkdirAll(dataDirectory, 0o755), "create data directory")
	ballast, err := n.disk.Create(dataDirectory+"/ballast", vfs.WriteCategoryUnspecified)
	c.checkNoError(err, "create ballast")
	_, err = ballast.Write([]byte{0})
	c.checkNoError(err, "write ballast")
	c.checkNoError(ballast.Close(), "close ballast")
	n.start()
	return n
}

func (c *cluster) getNode(storeID uint64) *node { return c.nodes[storeID-1] }

func (n *node) isUp() bool { return n.process != nil }

// start recovers the node's disk, unless the node is up, lost or held down.
func (n *node) start() {
	if n.isUp() || n.isLost || n.isHeldDown {
		return
	}
	c, logger := n.c, slog.New(slog.DiscardHandler)
	c.record("start", "store %d", n.id)
	p := &process{bootID: c.allocateID(), fs: faultfs.New(n.disk, c.random.Uint64()), peers: map[uint64]*peerView{}, checkedIndexes: map[replicaKey]uint64{}}
	p.clocks = map[uint64]*clock.Observation{}
	n.process = p
	n.setDiskFaults(faultfs.Faults{FreeBytes: n.diskFaults.FreeBytes})
	var err error
	p.files, err = sidestore.Open(sidestore.Config{FS: p.fs, Directory: dataDirectory, Logger: logger, OnFatal: func(error) { p.hasFailed.Store(true) }})
	c.checkNoError(err, "open side store")
	p.store, err = logstore.Open(logstore.Config{
		FS: p.files.MainStoreFS(), Directory: dataDirectory, Files: p.files, BootID: p.bootID, MaxDiskBytes: mainStoreScaleBytes, Logger: logger,
		DisableMaintenance: true,
	})
	c.checkNoError(err, "open main store")
	contents, err := p.store.Recover()
	c.checkNoError(err, "recover")
	n.checkSizesAndReferences()
	n.checkNoOrphans()

	p.set = replica.NewSet(replica.Config{
		StoreID: n.id, Store: p.store, Host: racingHost{n}, Random: rand.New(rand.NewPCG(c.random.Uint64(), 0)),
		Logger: slog.New(violationHandler{slog.DiscardHandler, n}), Confirmations: n.getConfirmations(),
	})
	for _, groupID := range slices.Sorted(maps.Keys(contents.Tombstones)) {
		p.set.LoadTombstone(groupID, contents.Tombstones[groupID])
	}
	for _, stored := range contents.Replicas {
		n.checkVoteIsDurable(stored.Log)
		n.checkRecoveredKeys(stored)
		n.checkAcknowledgementIsDurable(stored.Log)
		c.getGroup(stored.Log.GroupID()).checkEqualState(stored.Checkpoint.State)
		p.set.LoadReplica(stored)
	}
	p.reportedStatus = n.GetStore(n.id)
	n.post(func() {})
	n.schedule(c.drawDelay(replica.TickInterval), n.tick)
	n.schedule(c.drawDelay(repairInterval), n.repairFiles)
}

// stop discards the process. Closing its stores changes only a disk that nothing reads again.
func (n *node) stop() {
	if !n.isUp() {
		return
	}
	if n.store != nil {
		_ = n.store.Close() // It repeats an injected error.
	}
	if n.files != nil {
		_ = n.files.Close()
	}
	n.process = nil
}

// schedule runs an event after delay, unless the current process has ended by then.
func (n *node) schedule(delay time.Duration, run func()) {
	p := n.process
	n.c.schedule(delay, func() {
		if p != nil && n.process == p {
			run()
		}
	})
}

// post queues a task for the node's next turn. A node that is down drops it.
func (n *node) post(task func()) {
	if n.isUp() {
		n.inbox = append(n.inbox, task)
		n.scheduleTurn()
	}
}

func (n *node) scheduleTurn() {
	if !n.isTurnScheduled && !n.isPaused {
		n.isTurnScheduled = true
		n.schedule(n.c.drawDelay(maxTurnDelay), n.runTurn)
	}
}

func (n *node) tick() {
	if n.hasFailed.Load() {
		n.restartAfterFailure()
		return
	}
	n.isTickDue = true
	if !n.isTurnScheduled {
		n.runTurn()
	}
	n.schedule(replica.TickInterval, n.tick)
}

// runTurn drives the Set in the same order as a worker of the node package.
func (n *node) runTurn() {
	if n.isTurnScheduled = false; n.isPaused {
		return
	}
	n.set.Process() // Ends the turn in which the checkers have queried the Set.
	tasks := n.inbox
	n.inbox = nil
	for _, task := range tasks {
		task()
	}
	if status := n.GetStore(n.id); status != n.reportedStatus {
		n.reportedStatus = status
		n.set.HandleStoreEvent(n.id, replica.StoreChanged)
	}
	if n.isTickDue {
		n.isTickDue = false
		n.set.Process()
		n.set.Tick()
	}
	for n.set.Process(); n.set.HasPendingScan(); {
		n.set.Process()
	}
	for _, g := range n.c.groups {
		n.checkReplica(g)
	}
	callbacks := n.afterTurn
	n.afterTurn = nil
	for _, callback := range callbacks {
		callback()
	}
}

func (n *node) setPaused(isPaused bool) {
	if n.isUp() {
		n.isPaused = isPaused
		n.scheduleTurn()
	}
}

// call posts a request, checks that it is answered at most once, and passes the answer to done after the turn.
func call[T any](n *node, start func(answer func(T, *api.Error)), done func(T, *api.Error)) {
	n.post(func() {
		isAnswered := false
		n.unansweredCount++
		start(func(value T, err *api.Error) {
			n.c.check(!isAnswered, "one answer per request", "store %d answered again with %v", n.id, err)
			isAnswered = true
			n.unansweredCount--
			n.afterTurn = append(n.afterTurn, func() { done(value, err) })
		})
	})
}

// getSummary returns nil if the node is down or has no replica of g.
func (n *node) getSummary(g *group) *pb.ReplicaSummary {
	if !n.isUp() || n.set == nil || !g.knownStores[n.id] {
		return nil
	}
	summary, _ := n.set.GetSummary(g.id)
	return summary
}

func (n *node) IsBacklogged() bool                  { return n.isBacklogged }
func (n *node) GetAddress(storeID uint64) string    { return fmt.Sprint("store-", storeID) }
func (n *node) GetDefaultRetention() *api.Retention { return nil }

func (n *node) IsDefaultRetentionCurrent() bool { return true }

func (n *node) GetClusterVersion() uint32 { return pb.MaxClusterVersion }

func (n *node) Elected(bool) { n.c.record("elected", "store %d", n.id) }

func (n *node) ReplicaChanged(_, current *pb.Descriptor) {
	if current != nil {
		n.c.getGroup(current.GroupId).knownStores[n.id] = true
	}
}
