package logstore

// GetFirstCachedIndex returns the index from which VisitEntries needs no read of the store.
func (l *Log) GetFirstCachedIndex() uint64 { return l.last.Index + 1 - uint64(len(l.cache)) }
