package logstore

// HasUncertainEnd is false, because Open fails unless it finds every acknowledged frame (I7).
func (s *Store) HasUncertainEnd() bool { return false }
