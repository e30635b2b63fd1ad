package raftgroup

import (
	"encoding/binary"
	"slices"
)

// A read may use the leader's commit index if no later leader had been elected when the read was requested
// (thesis 6.4). A majority proves that by answering heartbeats that were sent afterwards. No clock is involved.
// A heartbeat's context is the sequence number of the last read, and its response confirms all earlier ones too.

// readContextBytes is the size of a heartbeat's context, if it has one.
const readContextBytes = 8

type pendingRead struct{ id, index uint64 }

// RequestReadIndex asks a quorum to confirm the leadership. The owner must have applied an
// entry of the current term. The request is never answered if the leadership ends first.
func (g *Group) RequestReadIndex(readID uint64) {
	if l := g.leader; l != nil {
		g.assert(g.commit >= l.firstIndex, "a leader knows every committed entry before it reads")
		l.reads = append(l.reads, pendingRead{readID, g.commit})
		l.readCount++
		g.sendHeartbeats()
		g.markDirty()
	}
}

// makeReadContext returns nil unless a read is unconfirmed. The next call reuses the result.
func (g *Group) makeReadContext() []byte {
	if len(g.leader.reads) == 0 {
		return nil
	}
	return binary.LittleEndian.AppendUint64(g.shared.readContext[:0], g.leader.readCount)
}

func (l *leadership) recordReadContext(f *progress, context []byte) {
	if len(context) == readContextBytes && binary.LittleEndian.Uint64(context) <= l.readCount {
		f.readSequence = max(f.readSequence, binary.LittleEndian.Uint64(context))
	}
}

func (g *Group) confirmReads() {
	l := g.leader
	if len(l.reads) == 0 {
		return
	}
	unconfirmedCount := l.readCount - l.computeQuorumValue(l.readCount, func(f *progress) uint64 { return f.readSequence })
	confirmed := l.reads[:len(l.reads)-int(min(unconfirmedCount, uint64(len(l.reads))))]
	for _, read := range confirmed {
		g.owner.ConfirmRead(read.id, read.index)
	}
	l.reads = slices.Delete(l.reads, 0, len(confirmed))
}
