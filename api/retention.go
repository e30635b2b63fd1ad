package api

import "slices"

// IsTruncating reports whether the policy can drop a record.
func (r *Retention) IsTruncating() bool {
	return r.GetTruncateConsumed() || r.GetDropOldest() || r.GetMaxAgeMs() > 0
}

// ComputeTruncation returns the truncation that the policy asks for. The records
// below oversizedOffset exceed max_bytes, and those below expiredOffset max_age_ms.
func (r *Retention) ComputeTruncation(oversizedOffset, expiredOffset uint64, cursors []*Cursor, snapshot *Snapshot) *Truncate {
	forcedOffset := max(oversizedOffset, expiredOffset)
	// The latest snapshot needs the records from covers_before on. They stay until
	// the records after it exceed max_bytes, or until its own record has expired.
	if snapshot != nil && oversizedOffset <= snapshot.Offset+1 && expiredOffset <= snapshot.Offset {
		forcedOffset = min(forcedOffset, snapshot.CoversBefore)
	}
	if consumedOffset := findConsumedOffset(cursors, snapshot); r.GetTruncateConsumed() && consumedOffset >= forcedOffset {
		return &Truncate{BeforeOffset: consumedOffset}
	}
	return &Truncate{BeforeOffset: forcedOffset, Force: true}
}

// findConsumedOffset returns the offset that every cursor has passed and the
// latest snapshot covers. With neither a cursor nor a snapshot, it is 0.
func findConsumedOffset(cursors []*Cursor, snapshot *Snapshot) uint64 {
	var offsets []uint64
	for _, cursor := range cursors {
		offsets = append(offsets, cursor.Offset)
	}
	if snapshot != nil {
		offsets = append(offsets, snapshot.CoversBefore)
	}
	if len(offsets) == 0 {
		return 0
	}
	return slices.Min(offsets)
}

// Validate refuses a policy that a node cannot enforce whole, such as one with a field of a later release.
func (r *Retention) Validate() error {
	switch {
	case len(r.ProtoReflect().GetUnknown()) > 0:
		return Refusedf(Code_CODE_UPGRADE_REQUIRED, "the retention has a field that this node does not know: upgrade the cluster, or omit that field")
	case r.GetDropOldest() && r.MaxBytes == 0:
		return Refusedf(Code_CODE_INVALID_ARGUMENT, "drop_oldest needs a nonzero max_bytes")
	}
	return nil
}
