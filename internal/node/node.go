// Package node runs one store: it opens the data directory, recovers it, and
// connects the replicas to the log store, the side files and the peers. Its
// methods return *api.Error.
package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/peer/degradation"
	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/storage/identity"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
	"github.com/milvale/sidelog/internal/wakeup"
)

const maxWorkerCount = 8

// ErrStoreLost means that the store may have lost acknowledged writes (I7). The
// next Open of its directory sets it aside and starts a new, empty store.
var ErrStoreLost = errors.New("the store has lost data")

var errClosed = errors.New("the node is closed")

// Config configures a Node.
type Config struct {
	// Directory is the data directory. It is created if it does not exist.
	Directory string
	// StampDirectory, if set, is on another volume and exposes a rollback of the data directory's (I7).
	StampDirectory string
	// Address is the one that peers and clients use.
	Address string
	Zone    string
	// FS defaults to the operating system's file system.
	FS vfs.FS
	// Clock defaults to the operating system's wall clock.
	Clock *clock.Wall
	// Dial connects to a peer. The default dials plain TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
	// MaxDiskBytes, if nonzero, caps the data directory.
	MaxDiskBytes int64
	// MaxRecordBytes defaults to api.DefaultMaxRecordBytes.
	MaxRecordBytes int64
	// LatencyTarget is the p99 of small writes that bulk traffic yields to. It defaults to scheduler.DefaultLatencyTarget.
	LatencyTarget time.Duration
	// WorkerCount is the number of Raft workers. It defaults to GOMAXPROCS, but at most maxWorkerCount.
	WorkerCount int
	// Memory sizes the queues, pools and caches (I8).
	Memory memory.Budget
	// OnRevocation, if set, gets the revoked certificates at the start and after each change. It must not block.
	OnRevocation func([]*api.RevokedCertificate)
	Logger       *slog.Logger
}

// Node is a running store.
type Node struct {
	config Config
	// ctx ends when the node fails or closes.
	ctx  context.Context
	stop context.CancelCauseFunc
	// storeMutex is held for reading by requests that read the main store, so that Close can wait for them.
	storeMutex sync.RWMutex
	background sync.WaitGroup
	closeOnce  sync.Once

	directory     *identity.Directory
	storeID       uint64
	scheduler     *scheduler.Scheduler
	files         *sidestore.Store
	store         *logstore.Store
	writer        *logstore.Writer
	transport     *transport.Transport
	transfer      *transfer.Service
	workers       []*worker
	pool          workerPool
	outbox        frameOutbox
	catchUp       *catchUpBudget
	keyReads      *semaphore.Weighted
	downloads     *downloads
	readLimits    readLimits
	appendQueue   *scheduler.Queue
	registry      registry
	settings      settings
	retainedFiles retainedFiles
	copies        copyState

	revocations revocations
	degradation degradationMonitor

	isDraining, isStopping, isStalled, payloadsFail atomic.Bool
	// confirmingPeers holds the IDs of the stores that have checked a copied directory (I7). It is nil for an original.
	confirmingPeers *sync.Map
	ownClock        atomic.Pointer[clock.Observation]
	damageSignal    chan struct{}
	damagedEntries  *entryDamage

	uploadCount                           atomic.Int64
	cursorPassCount                       atomic.Uint64
	electionCount, transferCount          atomic.Uint64
	repairedEntryCount, damagedTableCount atomic.Uint64
}

// Open returns a node whose recovery has finished (I6).
func Open(config Config) (*Node, error) {
	config.FS = cmp.Or(config.FS, vfs.Default)
	config.Clock = cmp.Or(config.Clock, &clock.Wall{})
	config.WorkerCount = cmp.Or(config.WorkerCount, min(runtime.GOMAXPROCS(0), maxWorkerCount))
	config.Logger = cmp.Or(config.Logger, slog.Default())
	config.MaxRecordBytes = cmp.Or(config.MaxRecordBytes, api.DefaultMaxRecordBytes)
	n, err := open(config)
	if errors.Is(err, ErrStoreLost) {
		config.Logger.Error("starting as a new store", "cause", err)
		return open(config)
	}
	return n, err
}

func open(config Config) (*Node, error) {
	n := &Node{config: config, downloads: newDownloads(config.Memory), damageSignal: make(chan struct{}, 1)}
	n.readLimits, n.damagedEntries = newReadLimits(config.Memory), newEntryDamage()
	n.scheduler = scheduler.New(config.LatencyTarget)
	n.appendQueue = newAppendQueue(n.scheduler, config.Memory)
	n.degradation.Detector = degradation.NewDetector()
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	contents, err := n.openStores()
	if err == nil {
		err = n.start(contents)
	}
	if err != nil {
		n.fail(err)
		_ = n.Close()
		return nil, n.Err()
	}
	return n, nil
}

func (n *Node) openStores() (contents *logstore.Contents, err error) {
	if n.directory, err = identity.Open(n.config.FS, n.config.Directory, n.config.StampDirectory); err != nil {
		return nil, err
	}
	n.files, err = sidestore.Open(sidestore.Config{
		FS: n.directory.FS(), Directory: n.config.Directory, MaxDiskBytes: n.config.MaxDiskBytes, Logger: n.config.Logger,
		OnDamage: func(sidestore.Reference) { wakeup.Notify(n.damageSignal) }, OnFatal: n.fail, Scheduler: n.scheduler,
	})
	if err != nil {
		return nil, err
	}
	err = n.files.OpenMainStore(n.directory.Join(logstore.DirectoryName), func() (err error) {
		n.store, err = logstore.Open(logstore.Config{
			FS: n.files.MainStoreFS(), Directory: n.config.Directory, Files: n.files, BootID: identity.NewRandomID(),
			MaxDiskBytes: n.files.GetCapacityBytes(), MustExist: n.directory.GetRecord().HasMainStore, Memory: n.config.Memory, Logger: n.config.Logger, OnFatal: n.fail,
			CanUseSegments:  func() bool { return n.GetRequiredVersion() >= pb.ClusterVersion2 },
			CanUseFormat3:   func() bool { return n.GetRequiredVersion() >= pb.ClusterVersion3 },
			OnUnreadableEnd: n.directory.MarkUnconfirmed,
		})
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := n.bindMainStore(); err != nil {
		return nil, err
	}
	if err := errors.Join(n.settings.load(n.store), n.loadRevokedCertificates()); err != nil {
		return nil, err
	}
	n.files.SetMainStoreBytes(n.store.GetDiskUsageBytes())
	return n.store.Recover()
}

func (n *Node) start(contents *logstore.Contents) error {
	n.writer = logstore.NewWriter(n.store)
	n.keyReads = semaphore.NewWeighted(maxKeyReadCount)
	n.catchUp = newCatchUpBudget(n.config.Memory.GetShareBytes(memory.CatchUp), n.startPieceRead)
	for range n.config.WorkerCount {
		n.workers = append(n.workers, newWorker(n))
	}
	n.transport = transport.New(transport.Config{
		StoreID: n.storeID, Address: n.config.Address, Dial: n.config.Dial, Handler: peerHandler{n}, Logger: n.config.Logger,
		GetMinWireVersion: n.GetRequiredVersion, Memory: n.config.Memory, Clock: n.config.Clock, Degradation: n.degradation.Detector,
		Scheduler: n.scheduler,
	})
	n.observeOwnClock()
	n.transfer = transfer.New(transfer.Config{
		Files: n.files, Transport: n.transport, Logger: n.config.Logger, MaxRecordBytes: n.config.MaxRecordBytes, SendSnapshot: n.sendSnapshot,
		ReadEntries: n.readEntryCopies, Memory: n.config.Memory, Scheduler: n.scheduler,
	})
	n.checkLastSeenPositions()
	for groupID, replicaID := range contents.Tombstones {
		n.getWorker(groupID).set.LoadTombstone(groupID, replicaID)
	}
	stored := make(map[*worker][]logstore.StoredReplica)
	for _, replica := range contents.Replicas {
		w := n.getWorker(replica.Log.GroupID())
		stored[w] = append(stored[w], replica)
	}
	n.startWorkers()
	var loaded sync.WaitGroup
	for _, w := range n.workers {
		loaded.Go(func() { w.loadReplicas(stored[w]) })
	}
	loaded.Wait()
	n.startDirectoryTasks()
	n.startMaintenance()
	n.config.Logger.Info("recovery finished", "store_id", fmt.Sprintf("%016x", n.storeID), "replicas", len(contents.Replicas),
		"side_files", contents.Files.FileCount, "unreferenced_files", contents.Files.OrphanCount,
		"removed_staged", contents.Files.StagedCount, "damaged_files", contents.Files.DamagedCount)
	return n.Err()
}

// fail stops the node. Only the first cause counts.
func (n *Node) fail(cause error) {
	// A replaced directory explains any other cause, and no new store may start in it.
	if n.directory != nil {
		cause = cmp.Or(n.directory.CheckFiles(), cause)
	}
	if errors.Is(cause, logstore.ErrDamaged) {
		cause = fmt.Errorf("%w: %w", ErrStoreLost, cause)
	}
	n.stop(cause)
}

// Done is closed when the node has failed or has been closed.
func (n *Node) Done() <-chan struct{} { return n.ctx.Done() }

// Err returns the error that stopped the node, or nil.
func (n *Node) Err() error {
	if err := context.Cause(n.ctx); !errors.Is(err, errClosed) {
		return err
	}
	return nil
}

// Close stops the node without handing over its leaderships; see Drain.
func (n *Node) Close() (err error) {
	n.closeOnce.Do(func() {
		n.stop(errClosed)
		if n.files != nil {
			n.files.StopWaitingForSpace()
		}
		if n.transport != nil {
			n.transfer.Close()
			n.transport.Close()
			n.background.Wait()
			n.writer.Close()
			if n.directory.Check() == nil {
				err = n.directory.SaveSyncPosition(n.store.GetSyncPosition())
			}
		}
		n.storeMutex.Lock()
		defer n.storeMutex.Unlock()
		if n.store != nil {
			err = errors.Join(err, n.store.Close())
		}
		if n.files != nil {
			err = errors.Join(err, n.files.Close())
		}
		if n.directory != nil {
			if errors.Is(n.Err(), ErrStoreLost) {
				err = errors.Join(err, n.directory.MarkLost())
			}
			err = errors.Join(err, n.directory.Close())
		}
	})
	return err
}

// readStore runs read unless the node has stopped. A damaged entry that read finds
// is queued for repair (I13). Only the loss of the whole store stops the node.
func (n *Node) readStore(read func() error) error {
	n.storeMutex.RLock()
	defer n.storeMutex.RUnlock()
	if n.ctx.Err() != nil {
		return n.newStoppedError(api.Refusedf)
	}
	err := read()
	if damage := logstore.AsDamagedEntry(err); damage != nil {
		n.reportDamagedEntry(damage)
	}
	if errors.Is(err, logstore.ErrDamaged) {
		n.fail(err)
		return n.newStoppedError(api.Refusedf)
	}
	return err
}

// bindContext returns a context that also ends when the node stops.
func (n *Node) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancel(ctx)
	unbind := context.AfterFunc(n.ctx, cancel)
	return ctx, func() {
		unbind()
		cancel()
	}
}

func (n *Node) newStoppedError(newError func(api.Code, string, ...any) *api.Error) *api.Error {
	return newError(api.Code_CODE_UNAVAILABLE, "node %s has stopped: %v", n.config.Address, context.Cause(n.ctx))
}
