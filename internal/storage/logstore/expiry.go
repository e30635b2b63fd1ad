package logstore

// FindOversized returns the first offset of the longest suffix of the records in
// (low, high] that has at most maxBytes. The offset may lie inside an entry,
// because which records share an entry depends on timing.
func (s *Store) FindOversized(groupID uint64, low, high Position, maxBytes uint64) (offset uint64, err error) {
	countBytesAfter := func(p Position) uint64 { return high.GetSizeSince(p).TotalBytes() }
	if countBytesAfter(low) <= maxBytes {
		return low.NextOffset, nil
	}
	bisect := func(Position, Position) float64 { return 0.5 }
	previous, err := s.search(groupID, low, high, bisect, func(p Position) bool { return countBytesAfter(p) > maxBytes })
	if err != nil {
		return 0, err
	}
	entry, err := s.readEntry(groupID, previous.Index+1)
	if err != nil {
		return 0, err
	}
	_, trimmedBytes := entry.countTrimmed()
	sizeBytes := countBytesAfter(previous) - trimmedBytes
	if sizeBytes <= maxBytes {
		return entry.GetTrimmedEnd(), nil
	}
	err = entry.VisitRecords(func(record Record) bool {
		sizeBytes -= uint64(len(record.Metadata)+len(record.Data)) + entry.Body.Payload.GetSizeBytes()
		offset = record.Offset + 1
		return sizeBytes > maxBytes
	})
	return offset, err
}

// Expiry is the result of a search for expired records.
type Expiry struct {
	// Position is the last entry of the expired prefix.
	Position
	// NextTimeUnixMs is the time that must expire for the prefix to grow, or 0 if no entry has one yet.
	NextTimeUnixMs int64
	// NeedsTimeMark means that the next records are stamped in the future, and that no later entry bounds their age.
	NeedsTimeMark bool
}

// FindExpired returns the longest prefix of (low, high] whose records are older than minTimeUnixMs.
//
// A time above maxTimeUnixMs is from a wrong clock. Such a record is at least as
// old as the next entry with a plausible time, and expires with that entry. So does a damaged entry.
func (s *Store) FindExpired(groupID uint64, low, high Position, minTimeUnixMs, maxTimeUnixMs int64) (Expiry, error) {
	expiry, isAgeUnknown := Expiry{Position: low}, false
	visit := func(entry *Entry) bool {
		timeUnixMs, hasRecords := entry.Body.TimeUnixMs, len(entry.Body.Batches) > 0
		if restored := entry.Body.RestoredTimeUnixMs; restored != nil && !isAgeUnknown {
			timeUnixMs = min(timeUnixMs, *restored)
		}
		switch {
		case !hasRecords && !isAgeUnknown:
			expiry.Position = entry.Position
		case !hasRecords && timeUnixMs == 0: // Raft's own entries have no time.
		case timeUnixMs > maxTimeUnixMs:
			isAgeUnknown = true
		case timeUnixMs < minTimeUnixMs:
			expiry.Position, isAgeUnknown = entry.Position, false
		default:
			expiry.NextTimeUnixMs, isAgeUnknown = timeUnixMs, false
			return false
		}
		return true
	}
	// Visited entries are about to be dropped, so the scan is bounded by the write rate.
	err := s.VisitEntries(groupID, low.Index+1, high.Index, visit)
	for isSingleEntryDamage(err) {
		isAgeUnknown = true
		err = s.VisitEntries(groupID, AsDamagedEntry(err).Index+1, high.Index, visit)
	}
	expiry.NeedsTimeMark = isAgeUnknown
	return expiry, err
}
