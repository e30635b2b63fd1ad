package replica

// storeHistory is what all replicas of a Set have seen of one store. A tick of 0 means never.
type storeHistory struct {
	// responseTick is that of its last response to a leader, and acknowledgementTick of the last one for a new entry.
	responseTick, acknowledgementTick uint64
	// handoverDueTick is the tick until which further leadership transfers from it are expected.
	handoverDueTick uint64
	stall           storeStall
}

// storeTable is keyed by store ID.
type storeTable map[uint64]*storeHistory

func (t storeTable) getHistory(storeID uint64) *storeHistory {
	history := t[storeID]
	if history == nil {
		history = &storeHistory{}
		t[storeID] = history
	}
	return history
}
