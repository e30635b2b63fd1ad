package node

import (
	"os"

	"github.com/milvale/sidelog/internal/pb"
)

// makeSegmentGate returns nil unless USE_SEGMENT_LOG is 1. The switch is temporary; see journal/segment-log.md.
func (n *Node) makeSegmentGate() func() bool {
	if os.Getenv("USE_SEGMENT_LOG") != "1" {
		return nil
	}
	return func() bool { return n.GetRequiredVersion() >= pb.ClusterVersion2 }
}
