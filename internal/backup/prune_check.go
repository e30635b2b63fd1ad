package backup

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/milvale/sidelog/internal/backup/backuppb"
)

// checkRestorability reads the files of the generations that stay, and refuses a removal that
// leaves no intact complete generation, or a group without an intact copy (I13). A rule then
// removes nothing. A generation that is named goes, unless it has what the others lack.
func (p *pruner) checkRestorability(ctx context.Context) error {
	if len(p.removed) == 0 {
		return nil
	}
	v := &verifier{Directory: p.Directory}
	// findMissing returns nil if check passes for some generation that stays.
	findMissing := func(isRelevant func(*backuppb.Generation) bool, check func(*backuppb.Generation) error) error {
		_, damage := findIntactGeneration(p.kept, isRelevant, check)
		if damage != nil && p.policy.Generation != nil {
			if isNeeded, _ := findIntactGeneration(p.removed, isRelevant, check); !isNeeded {
				return nil
			}
		}
		return damage
	}
	var names []string
	for _, generation := range p.kept {
		names = slices.Compact(slices.Sorted(slices.Values(append(names, listCopyNames(generation)...))))
	}
	err := runTasks(ctx, names, math.MaxInt64, func(ctx context.Context, _ *task, name string) error {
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

// findIntactGeneration returns the first failure unless check passes for a relevant generation.
func findIntactGeneration(generations []*backuppb.Generation, isRelevant func(*backuppb.Generation) bool, check func(*backuppb.Generation) error) (isFound bool, damage error) {
	for _, generation := range generations {
		if !isRelevant(generation) {
			continue
		}
		err := check(generation)
		if err == nil {
			return true, nil
		}
		damage = cmp.Or(damage, fmt.Errorf("generation %d: %w", generation.Number, err))
	}
	return false, damage
}
