package node

import (
	"slices"
	"sync"

	"github.com/milvale/sidelog/internal/storage/logstore"
)

// outbox holds the output of a round of turns, so that its writes share a commit and its frames for one peer share a packet.
type outbox struct {
	mutex  sync.Mutex
	writes []*logstore.Write
	frames []outgoingFrame
}

type outgoingFrame struct {
	storeID uint64
	data    []byte
}

func (o *outbox) addWrites(writes []*logstore.Write) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.writes = append(o.writes, writes...)
}

func (o *outbox) addFrame(storeID uint64, data []byte) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.frames = append(o.frames, outgoingFrame{storeID, data})
}

// flushOutbox submits and sends under the mutex, which keeps each worker's writes and frames in order.
func (n *Node) flushOutbox(includesWrites bool) {
	o := &n.outbox
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if includesWrites && len(o.writes) > 0 {
		n.writer.Submit(o.writes...)
		o.writes = slices.Delete(o.writes, 0, len(o.writes))
	}
	if !n.confirmation.cleanStop.AwaitsRevocation() {
		for _, frame := range o.frames {
			n.transport.Send(frame.storeID, frame.data)
		}
	}
	o.frames = slices.Delete(o.frames, 0, len(o.frames))
}
