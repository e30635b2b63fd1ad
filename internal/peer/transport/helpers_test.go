package transport

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/clock"
	"github.com/milvale/sidelog/internal/health/degradation"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
	"github.com/milvale/sidelog/internal/testing/memnet"
)

const testClusterID = 7

func getTestAddress(store uint64) string { return fmt.Sprintf("host%d", store) }

// testStore is a Handler that records what it is told.
type testStore struct {
	*Transport
	listener net.Listener

	mu        sync.Mutex
	clusterID uint64
	position  SyncPosition
	// history holds the last sync count of each earlier boot.
	history       map[uint64]uint64
	health        Health
	addresses     map[uint64]string
	peerPositions map[uint64]SyncPosition
	syncCount     int
	// syncGate and receiveGate, if set, block SyncPeerPosition and ReceiveFrame until they are closed.
	syncGate, receiveGate chan struct{}
	syncError             error
	frames                [][]byte
	events                map[uint64][]PeerEvent
	bulkConnCount         int
	bulkBytes             int64
	log                   bytes.Buffer
}

// startStore starts store storeID at getTestAddress(storeID), after options have adjusted it.
func startStore(t *testing.T, network *memnet.Network, storeID uint64, options ...func(*testStore, *Config)) *testStore {
	s := &testStore{
		clusterID:     testClusterID,
		position:      SyncPosition{BootID: 100 + storeID, SyncCount: 1},
		addresses:     map[uint64]string{},
		peerPositions: map[uint64]SyncPosition{},
		events:        map[uint64][]PeerEvent{},
	}
	config := Config{
		StoreID: storeID, Address: getTestAddress(storeID), Handler: s, Logger: slog.New(slog.NewTextHandler(s, nil)),
		GetMinWireVersion: func() uint32 { return pb.MinClusterVersion }, Clock: &clock.Wall{}, Degradation: degradation.NewDetector(), Scheduler: scheduler.New(0),
	}
	for _, option := range options {
		option(s, &config)
	}
	if config.Dial == nil {
		config.Dial = network.NewDialer(config.Address)
	}
	listener, err := network.Listen(config.Address)
	require.NoError(t, err)
	s.Transport, s.listener = New(config), listener
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go s.ServeConn(conn)
		}
	}()
	t.Cleanup(s.stop)
	return s
}

// startPair returns stores 1 and 2, which monitor each other and are connected.
func startPair(t *testing.T) (*memnet.Network, *testStore, *testStore) {
	network := memnet.New()
	network.SetDelay(time.Millisecond)
	a, b := startStore(t, network, 1), startStore(t, network, 2)
	a.AddPeer(2)
	b.AddPeer(1)
	advanceTime(time.Second)
	require.Contains(t, a.takeEvents(2), PeerConnected)
	require.Contains(t, b.takeEvents(1), PeerConnected)
	return network, a, b
}

// advanceTime runs the bubble for a span of virtual time.
func advanceTime(span time.Duration) {
	time.Sleep(span)
	synctest.Wait()
}

func (s *testStore) stop() {
	_ = s.listener.Close()
	s.Close()
}

func (s *testStore) update(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// getLocked reads a field of s.
func getLocked[T any](s *testStore, field *T) (value T) {
	s.update(func() { value = *field })
	return value
}

func (s *testStore) takeEvents(store uint64) (events []PeerEvent) {
	s.update(func() { events, s.events[store] = s.events[store], nil })
	return events
}

func (s *testStore) takeFrames() (frames [][]byte) {
	s.update(func() { frames, s.frames = s.frames, nil })
	return frames
}

func (s *testStore) getLog() (text string) {
	s.update(func() { text = s.log.String() })
	return text
}

// Write receives the transport's log.
func (s *testStore) Write(line []byte) (int, error) {
	s.update(func() { s.log.Write(line) })
	return len(line), nil
}

func (s *testStore) ReceiveFrame(_ uint64, frame []byte) error {
	if gate := getLocked(s, &s.receiveGate); gate != nil {
		<-gate
	}
	if slices.Equal(frame, []byte("invalid")) {
		return fmt.Errorf("cannot decode %q", frame)
	}
	s.update(func() { s.frames = append(s.frames, frame) })
	return nil
}

func (s *testStore) PeerChanged(store uint64, event PeerEvent) {
	s.update(func() { s.events[store] = append(s.events[store], event) })
}

func (s *testStore) GetSyncPosition() SyncPosition { return getLocked(s, &s.position) }
func (s *testStore) GetHealth() Health             { return getLocked(s, &s.health) }
func (s *testStore) GetClusterID() uint64          { return getLocked(s, &s.clusterID) }

func (s *testStore) GetAddress(store uint64) (address string) {
	if s.update(func() { address = s.addresses[store] }); address != "" {
		return address
	}
	return getTestAddress(store)
}

func (s *testStore) LearnAddress(store uint64, address string) {
	s.update(func() { s.addresses[store] = address })
}

func (s *testStore) GetLastSeenPeerPosition(store uint64) (position SyncPosition) {
	s.update(func() { position = s.peerPositions[store] })
	return position
}

func (s *testStore) CheckOwnPosition(_ uint64, lastSeen SyncPosition) error {
	syncCount := s.history[lastSeen.BootID]
	if position := s.GetSyncPosition(); position.BootID == lastSeen.BootID {
		syncCount = position.SyncCount
	}
	if syncCount < lastSeen.SyncCount {
		return fmt.Errorf("store has gone backwards from sync %d to %d", lastSeen.SyncCount, syncCount)
	}
	return nil
}

func (s *testStore) RecordPeerPosition(store uint64, position SyncPosition) {
	s.update(func() {
		s.peerPositions[store] = SyncPosition{BootID: position.BootID, SyncCount: max(position.SyncCount, s.peerPositions[store].SyncCount)}
	})
}

func (s *testStore) SyncPeerPosition(store uint64, position SyncPosition) error {
	s.update(func() { s.peerPositions[store], s.syncCount = position, s.syncCount+1 })
	if gate := getLocked(s, &s.syncGate); gate != nil {
		<-gate
	}
	return getLocked(s, &s.syncError)
}

func (s *testStore) ServeBulk(_ uint64, conn net.Conn) {
	s.update(func() { s.bulkConnCount++ })
	buffer := make([]byte, 64<<10)
	for {
		readBytes, err := io.ReadAtLeast(conn, buffer, 1)
		if err != nil {
			return
		}
		s.update(func() { s.bulkBytes += int64(readBytes) })
	}
}
