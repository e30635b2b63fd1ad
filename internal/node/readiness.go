package node

import (
	"cmp"
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/wakeup"
)

// readinessReplicasPerTick spaces the updates, each of which visits all pending replicas while their elections need the workers.
const readinessReplicasPerTick = 10_000

// repairProgressTimeout ends the wait for side files that no peer can supply. It covers the copy of the largest record.
const repairProgressTimeout = time.Minute

// CheckCaughtUp fails until the replicas of this start vote and have caught up, so that another node may stop.
// It never fails again after that, or a fault elsewhere would take a serving node out of its load balancer.
func (n *Node) CheckCaughtUp() error {
	if readiness := n.readiness.Load(); readiness.PendingCount > 0 {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "%d replicas of node %s have not caught up since its start; %s",
			readiness.PendingCount, n.config.Address, readiness.Example)
	}
	if count := n.awaitedFileCount.Load(); count > 0 {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "node %s has not yet copied %d missing side files from its peers", n.config.Address, count)
	}
	return nil
}

// startReadinessUpdates takes the number of replicas that the start has loaded.
func (n *Node) startReadinessUpdates(replicaCount int) {
	n.readiness.Store(&replica.Readiness{PendingCount: replicaCount, Example: "their recovery has just finished"})
	n.awaitedFileCount.Store(int64(n.files.GetStats().DamagedCount))
	n.background.Go(func() {
		defer n.waitForMissingFiles()
		// A call of a worker fails only if the node has stopped.
		pending, err := queryAllWorkers(n.ctx, n.workers, replica.NewPendingReplicas)
		for count := replicaCount; err == nil && count > 0; count = n.readiness.Load().PendingCount {
			if !wakeup.Sleep(n.ctx, replica.TickInterval*time.Duration(1+count/readinessReplicasPerTick)) {
				return
			}
			err = n.updateReadiness(pending)
		}
	})
}

// waitForMissingFiles keeps a rollout that replaces side volumes from erasing the last copies.
func (n *Node) waitForMissingFiles() {
	defer n.awaitedFileCount.Store(0)
	for progressTime := time.Now(); n.awaitedFileCount.Load() > 0 && time.Since(progressTime) < repairProgressTimeout && wakeup.Sleep(n.ctx, replica.TickInterval); {
		if count := int64(n.files.GetStats().DamagedCount); count < n.awaitedFileCount.Swap(count) {
			progressTime = time.Now()
		}
	}
}

// updateReadiness takes the pending replicas of each worker.
func (n *Node) updateReadiness(pending []*replica.PendingReplicas) error {
	var total replica.Readiness
	for i, w := range n.workers {
		part, err := callWorker(n.ctx, w, func(_ *replica.Set, done func(replica.Readiness, *api.Error)) {
			done(pending[i].UpdateReadiness(), nil)
		})
		if err != nil {
			return err
		}
		total.PendingCount, total.Example = total.PendingCount+part.PendingCount, cmp.Or(total.Example, part.Example)
	}
	n.readiness.Store(&total)
	return nil
}
