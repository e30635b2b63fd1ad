package transport

import (
	"context"
	"io"
	"sync"

	"github.com/milvale/sidelog/internal/pb"
)

// CheckLastSeenPositions passes each reachable store's last seen position of this one to Handler.CheckOwnPosition,
// and returns when all have answered or failed, or when ctx ends. Called before the first
// session, it keeps a store that went backwards from forming a quorum with a peer that missed
// its later writes while a better informed one is still connecting (I7).
func (t *Transport) CheckLastSeenPositions(ctx context.Context, addresses map[uint64]string) {
	var probes sync.WaitGroup
	for storeID, address := range addresses {
		if t.isPeerID(storeID) && address != t.config.Address {
			probes.Go(func() { t.checkLastSeenPosition(ctx, storeID, address) })
		}
	}
	probes.Wait()
}

// checkLastSeenPosition abandons the handshake after the hellos, so the peer keeps its last seen position.
func (t *Transport) checkLastSeenPosition(ctx context.Context, storeID uint64, address string) {
	conn, err := t.config.Dial(ctx, address)
	if err != nil {
		return
	}
	defer closeOnDone(ctx, conn)()
	if _, err := io.WriteString(conn, Magic); err != nil {
		return
	}
	reply, err := exchangeHello(conn, t.buildHello(storeID, pb.PeerHello_KIND_LIVENESS, 0))
	if err == nil && reply.FromStoreId == storeID {
		_ = t.checkHello(reply) // The handler acts on a position that this store lacks.
	}
}
