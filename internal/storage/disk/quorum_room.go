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

// quorumRoom is guarded by Account.mu.
type quorumRoom struct {
	// measuredBytes includes freeBytes, the part that is in no ballast.
	measuredBytes, freeBytes int64
	// remainingBytes also omits the charges that no measurement shows: recent ones, and those above the cap.
	remainingBytes int64
}

// updateQuorumRoomLocked keeps the charges until the room grows, or level is below SpaceExhausted.
func (a *Account) updateQuorumRoomLocked(level SpaceLevel) {
	quota, disk := a.getLimitsLocked()
	freeBytes := max(0, min(quota.getHeadroomBytes(PurposeQuorum), disk.getHeadroomBytes(PurposeQuorum), a.getInodeLimitLocked().getHeadroomBytes(PurposeQuorum)))
	measuredBytes := freeBytes + a.getSpareStartBytesLocked()/2
	remainingBytes := measuredBytes
	if former := a.quorumRoom; level >= SpaceExhausted {
		remainingBytes = min(measuredBytes, former.remainingBytes+max(0, measuredBytes-former.measuredBytes))
	}
	a.quorumRoom = quorumRoom{measuredBytes, freeBytes, remainingBytes}
}

// HasQuorumRoom reports whether entryBytes in the main store and payloadBytes in side files fit. Side files use no ballast.
func (a *Account) HasQuorumRoom(entryBytes, payloadBytes int64) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return payloadBytes <= a.quorumRoom.freeBytes && entryBytes+payloadBytes <= a.quorumRoom.remainingBytes
}

// ChargeQuorumRoom subtracts entryBytes from the quorum room.
func (a *Account) ChargeQuorumRoom(entryBytes int64) {
	a.updateAccount(func() { a.quorumRoom.remainingBytes -= entryBytes })
}

// GetCommitRoomBytes returns the free space and the parts of the ballasts that commits use before the compaction ballast.
func (a *Account) GetCommitRoomBytes() int64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return max(a.diskFreeBytes, 0) + a.ballastBytes + a.getSpareStartBytesLocked()
}

func (a *Account) getSpareStartBytesLocked() int64 {
	return max(0, a.startBallastBytes-a.startBallast.keptBytes.Load())
}
