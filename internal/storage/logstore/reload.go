package logstore

import (
	"cmp"
	"fmt"
)

// Reload returns the replica as a restart would find it. Every write that was taken from l must
// be durable. On success the changes that were not taken are discarded, and l must not be used again.
func (l *Log) Reload() (StoredReplica, error) {
	view, snapshot, closeSnapshot, err := l.store.segments.OpenSnapshot(l.groupID)
	if err != nil {
		return StoredReplica{}, err
	}
	defer closeSnapshot()
	defer view.Close()
	log, logErr := l.store.loadOneLog(snapshot, &view)
	checkpoint, checkpointErr := getValue(snapshot, makeKey(prefixCheckpoint, l.groupID))
	references, referencesErr := loadReferences(snapshot, makeGroupBounds(prefixReference, l.groupID))
	if err := cmp.Or(logErr, checkpointErr, referencesErr); err != nil {
		return StoredReplica{}, err
	}
	if log == nil {
		return StoredReplica{}, fmt.Errorf("group %d has no stored log", l.groupID)
	}
	stored := StoredReplica{Log: log}
	if err := cmp.Or(stored.loadCheckpoint(checkpoint), assignReferences([]StoredReplica{stored}, references)); err != nil {
		return StoredReplica{}, err
	}
	for _, link := range l.getWrite().links {
		link.Payload.Unpin()
	}
	return stored, nil
}
