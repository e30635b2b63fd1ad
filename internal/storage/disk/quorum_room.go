package disk

// The quorum room is the part of the reserve for the entries that a full follower must store before its group
// can commit again (I15). It is the free space above half a unit, and half of the start ballast's spare bytes.

// Purpose says how much of the reserve a side file may use.
type Purpose uint8

// Each purpose may use more than the one before it.
const (
	PurposeImport Purpose = iota
	PurposeCatchUp
	PurposeQuorum
)

func (l spaceLimit) getHeadroomBytes(purpose Purpose) int64 {
	switch purpose {
	case PurposeQuorum:
		return l.availableBytes - l.unitBytes/2
	case PurposeCatchUp:
		return l.getCatchUpHeadroomBytes()
	default:
		return l.getImportHeadroomBytes()
	}
}

// HasQuorumRoom reports whether entryBytes in the main store and payloadBytes in side files fit. Side files use no ballast.
func (a *Account) HasQuorumRoom(entryBytes, payloadBytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	quota, disk := a.getLimitsLocked()
	freeBytes := max(0, min(quota.getHeadroomBytes(PurposeQuorum), disk.getHeadroomBytes(PurposeQuorum), a.getInodeLimitLocked().getHeadroomBytes(PurposeQuorum)))
	spareBytes := max(0, a.startBallastBytes-a.startBallast.keptBytes.Load())
	return payloadBytes <= freeBytes && a.quorumBytes+entryBytes+payloadBytes <= freeBytes+spareBytes/2
}

// ChargeQuorumRoom counts entryBytes against the quorum room until the level is below SpaceExhausted.
func (a *Account) ChargeQuorumRoom(entryBytes int64) {
	a.updateAccount(func() { a.quorumBytes += entryBytes })
}
