package logstore

// GetCommit returns a commit index, at most e.Index, that a replica knew when it stored the entry.
func (e *Entry) GetCommit() uint64 { return e.commit }
