package node

import (
	"encoding/binary"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/disk"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

const (
	// These values of the main store each hold a scrubPosition, in big-endian order.
	fileScrubValueName    = "scrub-files"
	segmentScrubValueName = "scrub-segments"
	// scrubSaveInterval separates two saves within a pass. A shorter pass writes nothing.
	scrubSaveInterval = 10 * time.Minute
)

// scrubPosition is zero at the start of a pass.
type scrubPosition [2]uint64

// scrubCursor keeps the position of a pass across starts. A wrong position affects only that pass.
type scrubCursor struct {
	node                    *Node
	valueName               string
	position, savedPosition scrubPosition
	// saveTime is the time of the last save or of the end of the last pass.
	saveTime time.Time
}

// loadScrubCursor starts a new pass if the value is missing, unreadable or malformed.
func loadScrubCursor(n *Node, valueName string) *scrubCursor {
	c := &scrubCursor{node: n, valueName: valueName, saveTime: time.Now()}
	if value, err := n.store.GetValue(valueName); err == nil && len(value) == binary.Size(c.position) {
		c.position = scrubPosition{binary.BigEndian.Uint64(value), binary.BigEndian.Uint64(value[8:])}
	}
	c.savedPosition = c.position
	return c
}

// setPosition saves position if it ends a pass or scrubSaveInterval has elapsed, unless the disk is full.
func (c *scrubCursor) setPosition(position scrubPosition) {
	if c.position = position; position != (scrubPosition{}) && time.Since(c.saveTime) < scrubSaveInterval {
		return
	}
	c.saveTime = time.Now()
	n := c.node
	if position == c.savedPosition || n.GetClusterVersion() < pb.ClusterVersion5 || n.files.GetSpaceLevel() >= disk.SpaceWritesRefused {
		return
	}
	write := &logstore.Write{}
	write.SetValue(c.valueName, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, position[0]), position[1]))
	if n.writer.Commit(n.ctx, write) == nil { // It fails only when the node stops.
		c.savedPosition = position
	}
}
