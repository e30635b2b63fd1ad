package node

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/sidestore"
)

// progressTimeout is how long a worker's turn, a write to the main store or a read of the disk may take before it counts as hung.
const progressTimeout = 5 * time.Second

// isReadStalled reports whether a read of the disk has run for progressTimeout. checkDisk polls the monitor in each tick.
func isReadStalled(files *sidestore.Store) bool {
	return time.Duration(files.GetReadMonitor().GetStalledPollCount())*replica.TickInterval >= progressTimeout
}

// CheckProgress fails if this node's replicas may be unable to apply entries or to call the notify
// function of Watch. It waits for neither a worker nor the disk.
func (n *Node) CheckProgress() error {
	if duration := n.writer.GetStallDuration(); duration > progressTimeout {
		return api.Refusedf(api.Code_CODE_UNAVAILABLE, "a write to the disk of node %s has been stalled for %s", n.config.Address, duration.Round(time.Second))
	}
	for index, w := range n.workers {
		if duration := time.Duration(w.missedTickCount.Load()) * replica.TickInterval; duration > progressTimeout {
			return api.Refusedf(api.Code_CODE_UNAVAILABLE, "worker %d of node %s has not started a turn for %s", index, n.config.Address, duration)
		}
	}
	return nil
}
