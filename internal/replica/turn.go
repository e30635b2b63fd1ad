package replica

import (
	"time"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/clock"
)

// turnHost gives each input of the Environment one value in a turn, which ends with Set.Process.
// So no decision depends on two reads that disagree (I9). An input is read when the turn first needs it.
type turnHost struct {
	Effects
	// environment is not embedded, so that a new input does not compile until it has a method here.
	environment Environment
	stores      map[uint64]StoreStatus
	clocks      map[uint64]*clock.Observation
	inputs      turnInputs
}

type turnInputs struct {
	isBacklogged     turnValue[bool]
	defaultRetention turnValue[*api.Retention]
	isDefaultCurrent turnValue[bool]
	clusterVersion   turnValue[uint32]
	now              turnValue[time.Time]
}

type turnValue[T any] struct {
	value  T
	isRead bool
}

func (v *turnValue[T]) getOrRead(environment Environment, read func(Environment) T) T {
	if !v.isRead {
		v.value, v.isRead = read(environment), true
	}
	return v.value
}

func newTurnHost(host Host) *turnHost {
	return &turnHost{Effects: host, environment: host, stores: map[uint64]StoreStatus{}, clocks: map[uint64]*clock.Observation{}}
}

func (h *turnHost) endTurn() {
	clear(h.stores)
	clear(h.clocks)
	h.inputs = turnInputs{}
}

func getOrReadForStore[T any](values map[uint64]T, environment Environment, read func(Environment, uint64) T, storeID uint64) T {
	value, isRead := values[storeID]
	if !isRead {
		value = read(environment, storeID)
		values[storeID] = value
	}
	return value
}

func (h *turnHost) GetStore(storeID uint64) StoreStatus {
	return getOrReadForStore(h.stores, h.environment, Environment.GetStore, storeID)
}

func (h *turnHost) GetClock(storeID uint64) *clock.Observation {
	return getOrReadForStore(h.clocks, h.environment, Environment.GetClock, storeID)
}

func (h *turnHost) IsBacklogged() bool {
	return h.inputs.isBacklogged.getOrRead(h.environment, Environment.IsBacklogged)
}

func (h *turnHost) GetDefaultRetention() *api.Retention {
	return h.inputs.defaultRetention.getOrRead(h.environment, Environment.GetDefaultRetention)
}

func (h *turnHost) IsDefaultRetentionCurrent() bool {
	return h.inputs.isDefaultCurrent.getOrRead(h.environment, Environment.IsDefaultRetentionCurrent)
}

func (h *turnHost) GetClusterVersion() uint32 {
	return h.inputs.clusterVersion.getOrRead(h.environment, Environment.GetClusterVersion)
}

func (h *turnHost) Now() time.Time { return h.inputs.now.getOrRead(h.environment, Environment.Now) }

// GetAddress is read each time, because an address only appears in errors.
func (h *turnHost) GetAddress(storeID uint64) string { return h.environment.GetAddress(storeID) }
