package logmerge

// A sequence that no source has was pruned, if an intact replica has applied it. Any other such gap may be
// damage to a lost store, and is filled from the entries, of which the key records are a function.

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"iter"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/logstore"
)

// keyCursor derives the key records of the entries that the sources' state covers, in order. It reads nothing before its first use.
type keyCursor struct {
	pullRecord func() (*pb.KeyRecord, bool)
	stop       func()
	// current is nil, or the record that was pulled and not yet consumed.
	current *pb.KeyRecord
	// skippedSequence is that of the last record that skipThrough has passed.
	skippedSequence uint64
	err             error
}

func (s Sources) newKeyCursor(ctx context.Context, log *pb.SourceLog, omitsUnverified bool) *keyCursor {
	c := &keyCursor{}
	c.pullRecord, c.stop = iter.Pull(func(yield func(*pb.KeyRecord) bool) {
		err := s.visitEntries(ctx, log, func(entry *logstore.Entry, isVerified bool) error {
			if entry.Index > log.State.GetIndex() {
				return errEndOfLog
			} else if (omitsUnverified && !isVerified) || entry.Body.CheckApplicable() != nil {
				return nil //nolint:nilerr // The entry counts as lost.
			}
			for _, record := range replica.ListEntryKeys(entry) {
				if !yield(record) {
					return errEndOfLog
				}
			}
			return nil
		})
		if !errors.Is(err, errEndOfLog) {
			c.err = err
		}
	})
	return c
}

// takeBefore consumes the next record and returns it, if it precedes stored. A nil stored follows all records.
// Sequences cannot order the two, because a lost entry or an earlier recovery leaves an unknown number of them unused.
func (c *keyCursor) takeBefore(stored *pb.KeyRecord) *pb.KeyRecord {
	if c.current == nil {
		c.current, _ = c.pullRecord()
	}
	record := c.current
	if record == nil || (stored != nil && (record.Result.Index > stored.Result.GetIndex() || isSameKey(record, stored))) {
		return nil
	}
	// The index of a clipped run may be that of a dropped entry, which a later entry has used again.
	if run := stored.GetStreamRun(); run.GetLostEnd() && record.Result.Offset >= run.Offset+run.EndPosition-run.StartPosition && record.TimeUnixMs > stored.TimeUnixMs {
		return nil
	}
	c.current = nil
	return record
}

// skipThrough consumes the records up to and including each of anchors.
func (c *keyCursor) skipThrough(anchors []*pb.KeyRecord) {
	for _, stored := range anchors {
		for c.skippedSequence < stored.GetResult().GetSequence() {
			if c.takeBefore(stored) != nil {
				continue
			}
			if c.skippedSequence = stored.Result.Sequence; c.current != nil && isSameKey(c.current, stored) {
				c.current = nil
			}
		}
	}
}

func isSameKey(a, b *pb.KeyRecord) bool {
	return a.Result.GetIndex() == b.Result.GetIndex() && a.Result.GetOffset() == b.Result.GetOffset() && bytes.Equal(a.KeyHash, b.KeyHash) && a.ImportFile.EqualVT(b.ImportFile)
}

// keyMerger passes the stored and the rebuilt key records to the sink, in the order of their sequences.
type keyMerger struct {
	*merger
	// counter measures each gap before reader fills it, which keeps the memory bounded (I8).
	counter, reader *keyCursor
	losses          *keyLossCounter
	// sequence is that of the last stored record.
	sequence uint64
	// anchors holds the last stored record whose index is reliable, and the clipped runs after it.
	anchors []*pb.KeyRecord
}

func (m *merger) mergeKeys(ctx context.Context, s Sources, omitsUnverified bool) error {
	k := &keyMerger{merger: m, counter: s.newKeyCursor(ctx, m.log, omitsUnverified), reader: s.newKeyCursor(ctx, m.log, omitsUnverified), losses: m.newKeyLossCounter()}
	defer k.counter.stop()
	defer k.reader.stop()
	err := s.visitKeys(ctx, func(stored *pb.KeyRecord) error {
		if err := k.fillGap(stored.Result.GetSequence()-1, stored); err != nil {
			return err
		}
		if k.sequence = stored.Result.GetSequence(); !stored.StreamRun.GetLostEnd() {
			k.anchors = k.anchors[:0]
		}
		k.anchors = append(k.anchors, stored)
		k.losses.observeRecord(stored)
		return m.addKey(stored)
	})
	if err == nil {
		err = k.fillGap(m.log.State.GetKeyCount(), nil)
	}
	m.Report.MissingKeyCount, m.Report.LostKeyCount = k.losses.countLosses()
	return err
}

// fillGap rebuilds the records after k.sequence through lastSequence. next is the stored record after them, or nil.
func (k *keyMerger) fillGap(lastSequence uint64, next *pb.KeyRecord) error {
	if lastSequence = min(lastSequence, k.log.State.GetKeyCount()); lastSequence <= max(k.sequence, k.log.CompleteKeyCount) {
		return nil
	}
	var derivedCount, ordinaryCount uint64
	first := next
	for k.counter.skipThrough(k.anchors); derivedCount < lastSequence-k.sequence; derivedCount++ {
		record := k.counter.takeBefore(next)
		if record == nil {
			break
		} else if derivedCount == 0 {
			first = record
		}
		if isOrdinaryKey(record) {
			ordinaryCount++
		}
	}
	// The truncated entries precede the others, so the derived records end the gap.
	k.losses.observeGap(k.sequence, lastSequence-derivedCount, first)
	for sequence := lastSequence - derivedCount + 1; sequence <= lastSequence && k.counter.err == nil; sequence++ {
		k.reader.skipThrough(k.anchors)
		record := k.reader.takeBefore(next)
		if record == nil {
			return cmp.Or(k.reader.err, errors.New("an entry became unreadable while its keys were rebuilt: repeat the recovery"))
		}
		if record.Result.Sequence = sequence; isOrdinaryKey(record) {
			ordinaryCount--
		}
		if k.losses.observeRecord(record); k.isPruned(record, ordinaryCount) {
			continue
		}
		if err := k.addKey(record); err != nil {
			return err
		}
	}
	return k.counter.err
}

// isOrdinaryKey is false for a record from before cluster version 2, which may be an import's.
func isOrdinaryKey(record *pb.KeyRecord) bool {
	return !record.Pinned && record.StreamRun == nil && record.MetadataHash != 0
}

// isPruned reports whether the group has certainly given up record, which at least newerCount ordinary ones follow. The new replica prunes the rest.
func (m *merger) isPruned(record *pb.KeyRecord, newerCount uint64) bool {
	lifetime := replica.PinnedKeyLifetime + replica.RenewalInterval
	if isOrdinaryKey(record) {
		lifetime = replica.KeyLifetime
	}
	// Only an agreed time expires a key (I9). A later record may renew that of an import.
	isExpired := !record.MayBeImport() && m.timeUncertaintyMs > 0 && m.timeUnixMs-m.timeUncertaintyMs-record.TimeUnixMs > lifetime.Milliseconds()
	return isExpired || record.Result.Sequence <= m.log.CompleteKeyCount || (isOrdinaryKey(record) && newerCount >= replica.MaxKeyCount)
}
