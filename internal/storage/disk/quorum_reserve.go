package disk

// The quorum reserve is the part of the reserve for the entries that a full follower must store before its group
// can commit again (I15). It is the free space above half a unit, and half of the start ballast's spare bytes.
// The command reserve is the part for the commands that it has deferred at SpaceReserveLow. It is three quarters
// of GetCommitRoomBytes, and leaves the rest to votes and truncations.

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

// sharedReserve is a part of the reserve that the groups of a store share. It is guarded by Account.mu.
type sharedReserve struct {
	measuredBytes int64
	// remainingBytes also omits the charges that no measurement shows: recent ones, and those above the cap.
	remainingBytes int64
}

// updateSize keeps the charges until the room grows, or keepsCharges is false.
func (r *sharedReserve) updateSize(measuredBytes int64, keepsCharges bool) {
	remainingBytes := measuredBytes
	if keepsCharges {
		remainingBytes = min(measuredBytes, r.remainingBytes+max(0, measuredBytes-r.measuredBytes))
	}
	*r = sharedReserve{measuredBytes, remainingBytes}
}

type quorumReserve struct {
	sharedReserve
	// freeBytes is the part of measuredBytes that is in no ballast.
	freeBytes int64
}

func (a *Account) updateQuorumReserveLocked(level SpaceLevel) {
	quota, disk := a.getLimitsLocked()
	a.quorumReserve.freeBytes = max(0, min(quota.getHeadroomBytes(PurposeQuorum), disk.getHeadroomBytes(PurposeQuorum), a.getInodeLimitLocked().getHeadroomBytes(PurposeQuorum)))
	a.quorumReserve.updateSize(a.quorumReserve.freeBytes+a.getSpareStartBytesLocked()/2, level >= SpaceExhausted)
	a.commandReserve.updateSize(a.getCommitRoomBytesLocked()/4*3, level >= SpaceReserveLow)
}

// HasQuorumReserve reports whether entryBytes in the main store and payloadBytes in side files fit. Side files use no ballast.
func (a *Account) HasQuorumReserve(entryBytes, payloadBytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if side := a.accounts[len(a.accounts)-1]; side != a {
		return payloadBytes <= side.quorumReserve.freeBytes && entryBytes <= a.quorumReserve.remainingBytes
	}
	return payloadBytes <= a.quorumReserve.freeBytes && entryBytes+payloadBytes <= a.quorumReserve.remainingBytes
}

// ChargeQuorumReserve subtracts entryBytes from the quorum reserve. A negative value is a refund, which stops at the measured size.
func (a *Account) ChargeQuorumReserve(entryBytes int64) {
	a.updateAccount(func() { a.quorumReserve.remainingBytes -= entryBytes })
}

// GetCommandReserveBytes returns what remains of the command reserve.
func (a *Account) GetCommandReserveBytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(0, a.commandReserve.remainingBytes)
}

// ChargeCommandReserve subtracts entryBytes from the command reserve.
func (a *Account) ChargeCommandReserve(entryBytes int64) {
	a.updateAccount(func() { a.commandReserve.remainingBytes -= entryBytes })
}

// HasBackgroundRoom reports whether a commit that can wait, and that frees space only after a compaction, leaves the ballasts alone (I15).
// It ignores the cap, and its threshold is below the end of the quorum reserve, so that a node which its own data has filled still has this room.
func (a *Account) HasBackgroundRoom() bool {
	_, disk := a.getLimits()
	return disk.availableBytes >= disk.unitBytes/4 && SpaceLevel(a.level.Load()) < SpaceReserveLow
}

// GetCommitRoomBytes returns the free space and the parts of the ballasts that commits use before the compaction ballast.
func (a *Account) GetCommitRoomBytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.getCommitRoomBytesLocked()
}

func (a *Account) getCommitRoomBytesLocked() int64 {
	return max(a.diskFreeBytes, 0) + a.ballastBytes + a.getSpareStartBytesLocked()
}

func (a *Account) getSpareStartBytesLocked() int64 {
	return max(0, a.startBallastBytes-a.startBallast.keptBytes.Load())
}
