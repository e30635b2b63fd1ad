package node

import (
	"cmp"
	"slices"
	"time"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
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
		views, err := queryAllWorkers(n.ctx, n.workers, (*replica.Set).ListKeyedViews)
		if stepCount++; stepCount%stepsPerFullScan == 0 {
			clear(prunedCounts)
		}
		for _, view := range slices.Concat(views...) {
			groupID := view.Descriptor.GroupId
			if pruned, ok := prunedCounts[groupID]; err != nil || (ok && view.KeyCount < pruned+maxKeyCount/4) {
				continue
			}
			// Without an agreed time nothing expires, so the next step scans again.
			if view.Now.EarliestUnixMs > 0 {
				prunedCounts[groupID] = view.KeyCount
			}
			err = n.pruneKeys(view)
		}
		return err
	}
}

// keyClass says what can remove a key record.
type keyClass int

const (
	// keyClassOrdinary expires after keyLifetime, and is evicted by maxKeyCount newer ones of its class.
	keyClassOrdinary keyClass = iota
	// keyClassPinned expires after replica.PinnedKeyLifetime, and is never evicted.
	keyClassPinned
	// keyClassReplaced is a former state of a stream. Only a copy of the key table
	// that is under way needs it, so it is evicted by maxKeyCount newer records of any class.
	keyClassReplaced
)

// keyPruner prunes one group. Replicas need not prune alike: each keeps at least the keys that the API promises.
type keyPruner struct {
	store   *logstore.Store
	groupID uint64
	// pinsUnmarked pins the records from before cluster version 2, since any of them
	// may be an import's. From that version on no more are written, which bounds them.
	pinsUnmarked bool
	err          error
}

func (p *keyPruner) classify(record *pb.KeyRecord) keyClass {
	if record.StreamRun != nil {
		isReplaced, err := p.store.IsKeyReplaced(p.groupID, record)
		if p.err = cmp.Or(p.err, err); isReplaced {
			return keyClassReplaced
		}
	}
	if record.Pinned || (record.MetadataHash == 0 && p.pinsUnmarked) {
		return keyClassPinned
	}
	return keyClassOrdinary
}

// findMinSequence returns the sequence of the oldest of the newest maxKeyCount ordinary records, or 0.
func (p *keyPruner) findMinSequence(keyCount uint64) (uint64, error) {
	if keyCount <= maxKeyCount {
		return 0, nil
	}
	newest, ordinaryCount := make([]uint64, maxKeyCount), 0
	err := p.store.VisitKeys(p.groupID, 0, keyCount, func(record *pb.KeyRecord) bool {
		if p.classify(record) == keyClassOrdinary {
			newest[ordinaryCount%maxKeyCount] = record.Result.GetSequence()
			ordinaryCount++
		}
		return true
	})
	return newest[ordinaryCount%maxKeyCount], cmp.Or(err, p.err)
}

func (n *Node) pruneKeys(view *replica.View) error {
	p := &keyPruner{store: n.store, groupID: view.Descriptor.GroupId, pinsUnmarked: n.GetClusterVersion() >= pb.ClusterVersion2}
	minSequence, err := p.findMinSequence(view.KeyCount)
	if err != nil {
		return err
	}
	nowUnixMs := n.getKeyExpiryTime(view)
	err = n.store.DeleteKeys(p.groupID, func(record *pb.KeyRecord) bool {
		ageMs, sequence := nowUnixMs-record.TimeUnixMs, record.Result.GetSequence()
		switch p.classify(record) {
		case keyClassPinned:
			return ageMs > replica.PinnedKeyLifetime.Milliseconds()
		case keyClassReplaced:
			return ageMs > keyLifetime.Milliseconds() || sequence+maxKeyCount < view.KeyCount
		default:
			return ageMs > keyLifetime.Milliseconds() || sequence < minSequence
		}
	}, func(write *logstore.Write) error { return n.writer.Commit(n.ctx, write) })
	return cmp.Or(err, p.err)
}
