package simulation

import (
	"fmt"
	"math"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// stagedKeyTimeout is how long the keys of a replica that was never created may stay.
const stagedKeyTimeout = 65 * time.Second

// countStoredKeys checks that the stored keys, staged ones included, are a prefix of the committed ones.
func (n *node) countStoredKeys(g *group) (keyCount uint64) {
	var records []*pb.KeyRecord
	n.c.checkNoError(n.store.VisitKeys(g.id, 0, math.MaxUint64, func(record *pb.KeyRecord) bool {
		records = append(records, record)
		return true
	}), "read keys")
	for _, record := range records {
		keyCount++
		o := g.keys[logstore.KeyHash(record.KeyHash)]
		n.c.check(record.Result.Sequence == keyCount && o != nil && o.committed.Offset == record.Result.Offset,
			"stored keys are a prefix of the committed keys", "store %d, group %d: key %d is %v", n.id, g.id, keyCount, record)
	}
	return keyCount
}

// checkRecoveredKeys checks that no crash leaves a state without its keys.
func (n *node) checkRecoveredKeys(stored logstore.StoredReplica) {
	keyCount, expectedCount := n.countStoredKeys(n.c.getGroup(stored.Log.GroupID())), max(stored.Checkpoint.State.KeyCount, stored.Log.GetStagedSequence())
	n.c.check(keyCount >= expectedCount, "a state has all its keys", "store %d, group %d: %d keys, expected %d", n.id, stored.Log.GroupID(), keyCount, expectedCount)
}

// findKeyMismatch describes a replica that lacks a key, or a store that has keys without a replica, or returns "".
func (c *cluster) findKeyMismatch() string {
	for _, n := range c.nodes {
		for _, g := range c.groups {
			var expectedCount uint64
			if n.getSummary(g) != nil {
				expectedCount = g.getLast().keyCount
			}
			if n.isUp() && n.countStoredKeys(g) != expectedCount {
				return fmt.Sprintf("store %d has %d keys of group %d, expected %d", n.id, n.countStoredKeys(g), g.id, expectedCount)
			}
		}
	}
	return ""
}
