package node

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// workerHost implements replica.Host. Its methods run on the worker's goroutine.
type workerHost struct{ *worker }

func (h workerHost) Submit(write *logstore.Write) {
	write.Listener = h.listener
	h.writes = append(h.writes, write)
}

// IsBacklogged reports whether the unsynced writes fill their share, so that followers stop taking entries (I8).
func (h workerHost) IsBacklogged() bool {
	return h.node.writer.GetQueuedBytes() > h.node.config.Memory.GetShareBytes(memory.Backlog)
}

func (h workerHost) Fetch(request replica.FetchRequest) {
	n := h.node
	n.background.Go(func() {
		ctx, cancel := n.bindContext(request.Context)
		defer cancel()
		defer n.degradation.trackFetch()()
		if request.UsesReserve {
			defer n.files.LendQuorumReserve(request.GroupID, request.PayloadInfo.UploadId)()
		}
		err := n.transfer.Fetch(ctx, request.GroupID, request.PayloadInfo, request.Sources, request.Urgent)
		if err != nil && n.stageRetainedFile(ctx, request) {
			err = nil
		}
		if err != nil {
			n.config.Logger.Debug("payload fetch failed", "group_id", request.GroupID, "error", err)
		}
		h.post(task{run: func(set *replica.Set) { set.FinishFetch(request, err) }})
	})
}

func (h workerHost) GetStore(storeID uint64) replica.StoreStatus {
	peer := h.node.transport.GetPeer(storeID)
	return replica.StoreStatus{
		Live: peer.Live, CannotSend: peer.CannotSend, Stalled: peer.Stalled || peer.PayloadsFail, Draining: peer.Draining, Degraded: peer.Degraded,
		IsDialing:          peer.IsDialing,
		OnlyPayloadsFail:   peer.PayloadsFail && !peer.Stalled,
		ProducerLimitSteps: peer.ProducerLimitSteps,
		Space:              disk.SpaceLevel(peer.Space),
	}
}

func (h workerHost) GetAddress(storeID uint64) string { return h.node.GetAddress(storeID) }

func (h workerHost) GetDefaultRetention() *api.Retention { return h.node.retention.Load().policy }

func (h workerHost) IsDefaultRetentionCurrent() bool { return h.node.retention.Load().isCurrent() }

func (h workerHost) GetClusterVersion() uint32 { return h.node.GetClusterVersion() }

func (h workerHost) Now() time.Time { return time.Now() }

func (h workerHost) ReplicaChanged(previous, current *pb.Descriptor) {
	for _, storeID := range h.node.updateReplica(previous, current) {
		if storeID != h.node.storeID {
			h.node.transport.AddPeer(storeID)
		}
	}
}

func (h workerHost) Elected(byTransfer bool) {
	h.node.electionCount.Add(1)
	if byTransfer {
		h.node.transferCount.Add(1)
	}
}
