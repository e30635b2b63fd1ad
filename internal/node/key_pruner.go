package node

import (
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/logstore"
	"github.com/milvale/sidelog/internal/replica"
)

// A key is kept for keyLifetime, unless its group has maxKeyCount newer ones.
const (
	keyLifetime = 7 * 24 * time.Hour
	maxKeyCount = 250_000
)

// newKeyPruner returns a step that deletes expired idempotency keys. It scans a
// group when it may be well over maxKeyCount, and otherwise once an hour.
func (n *Node) newKeyPruner() func() error {
	const stepsPerFullScan = 60
	prunedCounts, stepCount := map[uint64]uint64{}, 0
	return func() error {
		views, err := collect(n.ctx, n, (*replica.Set).ListKeyedViews)
		if stepCount++; stepCount%stepsPerFullScan == 0 {
			clear(prunedCounts)
		}
		for _, view := range slices.Concat(views...) {
			groupID := view.Descriptor.GroupId
			if pruned, ok := prunedCounts[groupID]; err != nil || (ok && view.KeyCount < pruned+maxKeyCount/4) {
				continue
			}
			prunedCounts[groupID] = view.KeyCount
			minTime := n.getKeyExpiryTime(view) - keyLifetime.Milliseconds()
			err = n.store.PruneKeys(groupID, view.KeyCount-min(view.KeyCount, maxKeyCount), minTime, func(write *logstore.Write) error {
				return n.writer.Commit(n.ctx, write)
			})
		}
		return err
	}
}
