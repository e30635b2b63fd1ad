package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/backup/backuppb"
	"github.com/milvale/sidelog/internal/pb"
)

// checkRestorability reads the files of the generations that stay, and refuses a removal that
// leaves no intact complete generation, or a group without an intact copy (I13). A rule then
// removes nothing. A generation that is named goes, unless it has, or may have, what the others lack.
func (p *pruner) checkRestorability(ctx context.Context) error {
	if len(p.result.Generations)+len(p.reduced) == 0 {
		return nil
	}
	v := &verifier{Directory: p.Directory}
	// findMissing returns nil if check passes for some generation that stays.
	findMissing := func(isRelevant func(*backuppb.Generation) bool, check func(*backuppb.Generation) error) error {
		damage := requireIntactGeneration(p.kept, isRelevant, check)
		if damage != nil && p.policy.Generation != nil && p.removed != nil {
			if !isRelevant(p.removed) || !mayBeIntact(check(p.removed)) {
				return nil
			}
		}
		return damage
	}
	var names []string
	for _, generation := range p.kept {
		names = slices.Compact(slices.Sorted(slices.Values(append(names, listCopyNames(generation)...))))
	}
	if err := cmp.Or(p.checkLatestCopies(ctx, v, names), p.checkUnconfirmedCopies(ctx, v)); err != nil {
		return err
	}
	err := runTasks(ctx, names, largeGroupSlots, math.MaxInt64, func(ctx context.Context, _ *task, name string) error {
		return findMissing(func(generation *backuppb.Generation) bool {
			return findCopy(generation, name).GetGeneration() != format1Generation
		},
			func(generation *backuppb.Generation) error { return v.verifyCopy(ctx, findCopy(generation, name)) })
	}).asError()
	if err == nil {
		err = findMissing(isComplete, func(generation *backuppb.Generation) error { return v.verifyGeneration(ctx, generation.Number) })
	}
	if err != nil {
		err = fmt.Errorf("nothing was removed, because the generations that would stay cannot be restored; "+
			"'sidelog backup' fetches damaged files again, and --generation removes a damaged generation: %w", err)
	}
	return cmp.Or(context.Cause(ctx), err)
}

// checkLatestCopies refuses to remove the latest generation if it has an intact copy of a group that is not in keptNames.
// Only a later generation can show that a group was deleted.
func (p *pruner) checkLatestCopies(ctx context.Context, v *verifier, keptNames []string) error {
	if p.removed == nil || p.policy.AcceptReplaced || (len(p.kept) > 0 && p.kept[0].Number > p.removed.Number) {
		return nil
	}
	for _, saved := range p.removed.Groups {
		if _, isKept := slices.BinarySearch(keptNames, saved.Status.Group); !isKept && saved.Generation != format1Generation && mayBeIntact(v.verifyCopy(ctx, saved)) {
			return fmt.Errorf("nothing was removed, because generation %d has the only copy of group %s; run 'sidelog backup' first, or pass --accept-replaced", p.removed.Number, saved.Status.Group)
		}
	}
	return nil
}

// checkUnconfirmedCopies refuses to remove the intact predecessor of a damaged unconfirmed copy, which no backup can fetch again,
// unless an intact copy of its records and state stays.
func (p *pruner) checkUnconfirmedCopies(ctx context.Context, v *verifier) error {
	if p.policy.AcceptReplaced {
		return nil
	}
	for name, predecessors := range p.predecessors {
		var damage error
		for _, saved := range p.unconfirmed[name] {
			damage = cmp.Or(damage, v.verifyCopy(ctx, saved))
		}
		for _, saved := range predecessors {
			if damage != nil && mayBeIntact(v.verifyCopy(ctx, saved)) && !p.keepsContent(ctx, v, saved) {
				return fmt.Errorf("nothing was removed, because the unconfirmed copy of group %s is damaged, and generation %d has an intact one; "+
					"restore that, or pass --accept-replaced: %w", name, saved.Generation, damage)
			}
		}
	}
	return context.Cause(ctx)
}

// keepsContent reports whether one intact copy that stays has every record of removed, and its state. A failed read is no evidence of that.
func (p *pruner) keepsContent(ctx context.Context, v *verifier, removed *backuppb.GroupCopy) bool {
	name, firstOffset, nextOffset := removed.Status.Group, removed.Status.FirstOffset, removed.Status.NextOffset
	candidates := slices.Clone(p.unconfirmed[name])
	for _, generation := range p.kept {
		candidates = append(candidates, findCopy(generation, name))
	}
	expected, err := p.hashRecords(removed, firstOffset, nextOffset)
	return err == nil && slices.ContainsFunc(candidates, func(kept *backuppb.GroupCopy) bool {
		if kept == nil || ctx.Err() != nil || kept.Status.FirstOffset > firstOffset || kept.Status.NextOffset < nextOffset {
			return false
		}
		actual, err := p.hashRecords(kept, firstOffset, nextOffset)
		return err == nil && actual == expected && p.coversState(kept, removed) && v.verifyCopy(ctx, kept) == nil
	})
}

// coversState reports whether kept has the unexpired keys of removed, has reached its cursors, epoch and seal, and has equal or later settings.
func (d *Directory) coversState(kept, removed *backuppb.GroupCopy) bool {
	hasSameSettings := kept.Status.Retention.EqualVT(removed.Status.Retention) && len(kept.Status.Replicas) == len(removed.Status.Replicas)
	if compareProgress(kept.Status, removed.Status) != nil || (!hasSameSettings && kept.Generation < removed.Generation) {
		return false
	}
	now, missingHashes := time.Now(), map[xxh3.Uint128]bool{}
	visitKeyHashes := func(saved *backuppb.GroupCopy, visit func(xxh3.Uint128)) error {
		reader, err := d.openCopy(saved, func() {})
		if err != nil {
			return err
		}
		defer reader.close()
		return keySource(reader.visitKeys).visitRecords(func(record *pb.KeyRecord) {
			if !isKeyExpired(record, now) {
				record.Result = &pb.AppendResult{Offset: record.Result.GetOffset()} // A restore renews the other fields.
				encoded, _ := record.MarshalVT()                                    // It has no field that can fail.
				visit(xxh3.Hash128(encoded))
			}
		})
	}
	return visitKeyHashes(removed, func(hash xxh3.Uint128) { missingHashes[hash] = true }) == nil &&
		visitKeyHashes(kept, func(hash xxh3.Uint128) { delete(missingHashes, hash) }) == nil && len(missingHashes) == 0
}

// hashRecords hashes the records of saved in [firstOffset, nextOffset).
func (d *Directory) hashRecords(saved *backuppb.GroupCopy, firstOffset, nextOffset uint64) (xxh3.Uint128, error) {
	reader, err := d.openCopy(saved, func() {})
	if err != nil {
		return xxh3.Uint128{}, err
	}
	defer reader.close()
	hasher := xxh3.New()
	err = reader.visitRecords(firstOffset, func(record *api.Record) error {
		if record.Offset < nextOffset {
			fmt.Fprintf(hasher, "%d %d %x %x\n", record.Offset, record.TimeUnixMs, record.Digest, record.Metadata)
		}
		return nil
	})
	return hasher.Sum128(), err
}

// mayBeIntact reports whether the result of a check is no evidence of damage.
func mayBeIntact(err error) bool { return err == nil || isFailedRead(err) }

// requireIntactGeneration returns the first failure unless check passes for a relevant generation.
func requireIntactGeneration(generations []*backuppb.Generation, isRelevant func(*backuppb.Generation) bool, check func(*backuppb.Generation) error) (damage error) {
	for _, generation := range generations {
		if !isRelevant(generation) {
			continue
		}
		err := check(generation)
		if err == nil {
			return nil
		}
		damage = cmp.Or(damage, fmt.Errorf("generation %d: %w", generation.Number, err))
	}
	return damage
}
