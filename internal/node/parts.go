package node

import (
	"golang.org/x/sync/semaphore"

	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/peer/transfer"
	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/recovery"
	"github.com/milvale/sidelog/internal/storage/logstore"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// createParts creates the parts that need the recovered stores. No peer connects and no worker runs yet.
func (n *Node) createParts() {
	n.writer = logstore.NewWriter(n.store)
	n.settings.values.writer = n.writer
	n.LostStores = recovery.NewLostStores(n.ctx, logstore.Config{FS: n.config.FS, Memory: n.config.Memory, Logger: n.logger}, n.directory, n.files)
	n.reader = &storeReader{
		lifecycle: n.lifecycle, store: n.store, files: n.files, clock: n.config.Clock, damagedEntries: n.damagedEntries, limits: newReadLimits(n.config.Memory),
	}
	for range n.config.WorkerCount + 1 {
		n.workers = append(n.workers, newWorker(n))
	}
	n.healthMonitor = &healthMonitor{lifecycle: n.lifecycle, files: n.files, writer: n.writer, workers: n.workers}
	n.transport = transport.New(transport.Config{
		StoreID: n.storeID, Address: n.config.Address, Zone: n.config.Zone, Dial: n.config.Dial, Handler: peerHandler{n}, Logger: n.config.Logger,
		GetMinWireVersion: n.GetRequiredVersion, Memory: n.config.Memory, Clock: n.config.Clock, Degradation: n.degradation.Detector,
		Scheduler: n.scheduler,
	})
	n.clocks = &clockMonitor{lifecycle: n.lifecycle, wall: n.config.Clock, transport: n.transport}
	n.clocks.observeOwnClock()
	n.transfer = transfer.New(transfer.Config{
		Files: n.files, Transport: n.transport, Logger: n.config.Logger, MaxRecordBytes: n.config.MaxRecordBytes, SendSnapshot: n.sendSnapshot,
		ReadEntries: n.readEntryCopies, Memory: n.config.Memory, Scheduler: n.scheduler,
	})
	n.createRequestParts()
	pieces := &pieceReader{lifecycle: n.lifecycle, store: n.store, files: n.files, transport: n.transport, workers: n.workers}
	n.catchUp = newCatchUpBudget(n.config.Memory.GetShareBytes(memory.CatchUp), pieces.startPieceRead)
	pieces.budget = n.catchUp
	n.scrubber = &scrubber{lifecycle: n.lifecycle, store: n.store, files: n.files, damagedEntries: n.damagedEntries}
	n.scrubber.tableChecker = &tableChecker{store: n.store, semaphore: make(chan struct{}, 1)}
	n.entryRepairer = &entryRepairer{
		lifecycle: n.lifecycle, damagedEntries: n.damagedEntries, scrubber: n.scrubber, store: n.store, transfer: n.transfer,
		workers: n.workers, settings: n.settings,
	}
}

// createRequestParts creates the parts that serve clients and placement.
func (n *Node) createRequestParts() {
	n.appender = &appender{
		lifecycle: n.lifecycle, maxRecordBytes: n.config.MaxRecordBytes, cluster: n.clusterRecord, registry: n.registry, workers: n.workers,
		scheduler: n.scheduler, files: n.files, transfer: n.transfer, visitKeys: n.VisitKeys, appendQueue: newAppendQueue(n.scheduler, n.config.Memory),
		checkProgress: n.CheckProgress, jobs: n.jobs, batcher: newAppendBatcher(n.workers, &n.pool, n.registry), returnedChunks: sidestore.NewChunkPool(returnedChunkCount * sidestore.ChunkBytes),
	}
	n.recordReader = &recordReader{
		lifecycle: n.lifecycle, registry: n.registry, workers: n.workers, reader: n.reader, files: n.files,
		transfer: n.transfer, downloads: newDownloads(n.config.Memory),
	}
	n.recoveryService = &recoveryService{
		lifecycle: n.lifecycle, fs: n.config.FS, directory: n.directory, lostStores: n.LostStores,
		revocations: n.revocations, workers: n.workers, store: n.store, reader: n.reader, writer: n.writer, files: n.files,
		settings: n.settings, cloneSlots: semaphore.NewWeighted(maxCloneCount),
	}
}
