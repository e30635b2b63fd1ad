package server

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/memory"
)

// poolUnitCount is the number of units in the share memory.Clients. A unit is 1/128 of the budget.
const poolUnitCount = 46

// requestPools bounds the requests of one kind of traffic.
type requestPools struct {
	// small and bulk hold the requests that are being read or handled. Callers wait for them.
	// They must differ if clients can keep small filled beyond its MaxBulkBytes, which would starve PriorityBulk.
	small, bulk *memory.Pool
	// buffered holds the call, and what its client can send without the node's consent. Callers cannot wait for it.
	buffered *memory.Pool
}

// hopPools replaces the pools that a call waits for, if another node has forwarded it. That node
// holds its own memory until the call is served, so two nodes would otherwise wait for each other.
type hopPools struct {
	requests, largeRequests, uploads, newUploads, uploadPrefixes, responses *memory.Pool
}

// clientMemory accounts for everything that gRPC and HTTP clients occupy (I8).
type clientMemory struct {
	address string
	ledger  *memory.Ledger
	// control is for the methods of isControlMethod and isControlRoute.
	ordinary, uploads, control, peers requestPools
	// relayed is for the calls with origin.mayRelay, and forwarded for the other calls with an origin.
	forwarded, relayed hopPools
	// routedAppends holds the appends of streams that this node may have to forward, until they are answered.
	// relayedAppends replaces it for the streams with origin.mayRelay.
	routedAppends, relayedAppends *memory.Pool
	// subscriptions holds all that Subscribe calls and HTTP tails occupy while they are idle, apart from their connections.
	connections, subscriptions *memory.Pool
	// windows holds what streams may buffer beyond initialWindowBytes, and largeWindows what fast uploads may buffer beyond that.
	windows, largeWindows *memory.Pool
	// uploadPrefixes holds the first bytes of the uploads that may be inline records.
	uploadPrefixes *memory.Pool
	// reports holds the metrics, profiles and the status page, and responses all other responses.
	reports, responses *memory.Pool
	// pendingDownloads limits the part of responses that forwarded downloads hold before their source
	// answers. It is outside the ledger, which counts those bytes in responses.
	pendingDownloads *memory.Pool
	evictionCount    atomic.Uint64

	// sessions is a set of *session.
	sessions sync.Map
}

func newClientMemory(address string, budget memory.Budget) *clientMemory {
	shareBytes := budget.GetShareBytes(memory.Clients)
	m, unitBytes := &clientMemory{address: address, ledger: memory.NewLedger(shareBytes)}, shareBytes/poolUnitCount
	newPool := func(name string, reservedUnits, maxBulkUnits, maxUnits int64) *memory.Pool {
		return m.ledger.NewPool(memory.PoolConfig{
			Name: name, ReservedBytes: reservedUnits * unitBytes, MaxBulkBytes: maxBulkUnits * unitBytes, MaxBytes: maxUnits * unitBytes,
		})
	}
	peerRequests := newPool("peer_requests", 2, 3, 4)
	m.peers = requestPools{peerRequests, peerRequests, newPool("peer_calls", 1, 0, 8)}
	m.ordinary = requestPools{newPool("requests", 1, 4, 10), newPool("large_requests", 2, 4, 10), newPool("calls", 2, 0, poolUnitCount)}
	m.uploads = requestPools{newPool("uploads", 2, 2, 6), newPool("new_uploads", 1, 2, 3), m.ordinary.buffered}
	m.control = requestPools{m.ordinary.small, m.ordinary.bulk, newPool("control_calls", 1, 0, poolUnitCount)}
	// A pool without a reserve still serves one caller at a time while the ledger is full.
	newHopPools := func(kind string, reservedUnits int64) hopPools {
		return hopPools{
			requests: newPool(kind+"_requests", reservedUnits, 4, 10), largeRequests: newPool("large_"+kind+"_requests", reservedUnits, 4, 10),
			uploads: newPool(kind+"_uploads", 0, 2, 6), newUploads: newPool("new_"+kind+"_uploads", reservedUnits, 2, 3),
			uploadPrefixes: newPool(kind+"_upload_prefixes", reservedUnits, 12, 13),
			responses:      newPool(kind+"_responses", reservedUnits, 16, poolUnitCount),
		}
	}
	m.forwarded, m.relayed = newHopPools("forwarded", 1), newHopPools("relayed", 0)
	m.routedAppends, m.relayedAppends = newPool("routed_appends", 1, 6, 8), newPool("relayed_appends", 0, 6, 8)
	m.connections, m.subscriptions = newPool("connections", 1, 0, 20), newPool("subscriptions", 1, 0, 15)
	// Tails leave room for new connections, and both for the calls of other clients.
	m.connections.HeadroomBytes, m.subscriptions.HeadroomBytes = unitBytes/4, unitBytes
	m.windows, m.uploadPrefixes = newPool("windows", 1, 4, 8), newPool("upload_prefixes", 1, 12, 13)
	m.largeWindows = newPool("large_windows", 0, 2, 2)
	m.reports, m.responses = newPool("reports", 1, 2, 4), newPool("responses", 3, poolUnitCount, poolUnitCount)
	m.ledger.ShareReserves(m.responses, m.forwarded.responses, m.relayed.responses)
	pendingBytes := 12 * unitBytes
	m.pendingDownloads = memory.NewLedger(pendingBytes).NewPool(memory.PoolConfig{Name: "pending_downloads", ReservedBytes: pendingBytes, MaxBulkBytes: pendingBytes})
	return m
}

// convertShortage turns a memory.ShortageError into a refusal, and returns any other value unchanged.
func (m *clientMemory) convertShortage(err error) error {
	if shortage, isShortage := errors.AsType[memory.ShortageError](err); isShortage {
		return api.Refusedf(api.Code_CODE_OVERLOADED, "node %s has %v; retry later, or raise its --memory", m.address, shortage)
	}
	return err
}
