package node

import (
	"time"

	"github.com/milvale/sidelog/internal/replica"
)

// getKeyExpiryTime returns the Unix time in milliseconds against which the ages of the group's keys are measured.
func (n *Node) getKeyExpiryTime(view *replica.View) int64 {
	return min(time.Now().UnixMilli(), view.TimeUnixMs)
}
