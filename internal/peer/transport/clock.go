package transport

import (
	"encoding/binary"
	"hash/crc32"
	"io"
	"time"

	"github.com/milvale/sidelog/internal/clock"
)

// clockBytes is the length of the wall clock value that follows a ping reply.
const clockBytes = 8 + crc32.Size

// GetPeerClock returns nil for a peer that is suspected or has not answered a ping yet.
func (t *Transport) GetPeerClock(store uint64) *clock.Observation {
	if p := (*t.peers.Load())[store]; p != nil && !p.isSuspected.Load() {
		return p.clock.Load()
	}
	return nil
}

// ListClocks returns the observations of all peers' clocks, stale ones included.
func (t *Transport) ListClocks() (observations []*clock.Observation) {
	for _, p := range *t.peers.Load() {
		observations = append(observations, p.clock.Load())
	}
	return observations
}

func (t *Transport) appendClock(buffer []byte) []byte {
	return appendTrailer(binary.LittleEndian.AppendUint64(buffer, uint64(t.config.Clock.ReadAt(time.Now()).UnixMicro())), len(buffer))
}

// readClock reads the value that follows reply, and updates the observation of the peer's clock.
func (s *session) readClock(reply ping) error {
	p, t := s.peer, s.peer.transport
	var data [clockBytes]byte
	if _, err := io.ReadFull(s.conn, data[:]); err != nil {
		return err
	}
	if err := verifyTrailer("clock", data[:]); err != nil {
		return err
	}
	now := time.Now()
	p.clock.Store(p.clock.Load().Update(clock.Reading{
		Value: time.UnixMicro(int64(binary.LittleEndian.Uint64(data[:]))), Start: t.startTime.Add(reply.timestamp), End: now, OwnValue: t.config.Clock.ReadAt(now),
	}))
	return nil
}
