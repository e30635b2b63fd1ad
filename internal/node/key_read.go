package node

import "github.com/milvale/sidelog/internal/replica"

// maxKeyReadCount bounds the threads that wait for the disk in key lookups. They bypass
// the disk scheduler, because they are small and a small write waits for each.
const maxKeyReadCount = 32

func (h workerHost) ReadKeys(read *replica.KeyRead) {
	n := h.node
	n.background.Go(func() {
		if n.keyReads.Acquire(n.ctx, 1) != nil {
			return // The node has stopped.
		}
		read.Read()
		n.keyReads.Release(1)
		h.post(task{run: func(set *replica.Set) { set.FinishKeyRead(read) }})
	})
}
