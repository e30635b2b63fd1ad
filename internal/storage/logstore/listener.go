package logstore

import "slices"

// Listener is how a submitter learns that its writes are durable. It serves one store.
type Listener struct {
	handle func(writes []*Write)
	// durable belongs to the committing goroutine.
	durable []*Write
}

// NewListener returns a Listener that passes handle its writes of one batch, in commit order. handle
// runs on the committing goroutine, must not block, and must not retain the slice.
func NewListener(handle func(writes []*Write)) *Listener { return &Listener{handle: handle} }

// notifyDurable calls each Listener of writes once. The caller must not use the writes afterwards.
func notifyDurable(writes []*Write) {
	listeners := make([]*Listener, 0, 16)
	for _, write := range writes {
		if l := write.Listener; l != nil {
			if l.durable = append(l.durable, write); len(l.durable) == 1 {
				listeners = append(listeners, l)
			}
		}
	}
	for _, l := range listeners {
		l.handle(l.durable)
		l.durable = slices.Delete(l.durable, 0, len(l.durable))
	}
}
