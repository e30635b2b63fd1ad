package logstore

import "slices"

// Listener receives durable writes from a Writer.
type Listener interface {
	// HandleDurableWrites gets the listener's writes of one batch, in commit order. It
	// runs on the committing goroutine, must not block, and must not retain the slice.
	HandleDurableWrites(writes []*Write)
}

// listenerQueues sorts the writes of a batch by Listener. It has one element for each of a node's workers.
type listenerQueues []listenerQueue

type listenerQueue struct {
	listener Listener
	writes   []*Write
}

// notifyDurable calls each Listener of writes once.
func (queues *listenerQueues) notifyDurable(writes []*Write) {
	for _, write := range writes {
		if write.Listener != nil {
			queue := queues.getQueue(write.Listener)
			queue.writes = append(queue.writes, write)
		}
	}
	for i := range *queues {
		if queue := &(*queues)[i]; len(queue.writes) > 0 {
			queue.listener.HandleDurableWrites(queue.writes)
			queue.writes = slices.Delete(queue.writes, 0, len(queue.writes))
		}
	}
}

func (queues *listenerQueues) getQueue(listener Listener) *listenerQueue {
	index := slices.IndexFunc(*queues, func(queue listenerQueue) bool { return queue.listener == listener })
	if index < 0 {
		index, *queues = len(*queues), append(*queues, listenerQueue{listener: listener})
	}
	return &(*queues)[index]
}
