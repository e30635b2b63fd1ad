package segmentlog

import (
	"cmp"
	"context"
	"maps"
	"slices"
)

// Replacement names an entry whose new value is about GainBytes shorter than the stored one.
type Replacement struct {
	GroupID, Index uint64
	GainBytes      int64
}

// segmentPlan sums the replacements of one segment's entries.
type segmentPlan struct {
	segment  *segment
	groupIDs []uint64
	// liveBytes is the segment's before the replacements.
	liveBytes, gainBytes int64
}

// ReplaceBySegment calls replace with the groups of one segment, which must call Replace for them, and frees that segment
// before it takes the next. Together, those copies are smaller than a rewrite's, so they may use the reserve (I15).
// It returns when the space is no longer critical, and skips the segments that do not fit or are not worth a rewrite.
func (l *Log) ReplaceBySegment(ctx context.Context, replacements []Replacement, replace func(groupIDs []uint64) error) error {
	var plans []*segmentPlan
	err := l.runExclusively(ctx, func() (err error) {
		plans, err = l.planReplacements(replacements)
		return err
	})
	for _, plan := range plans {
		if err != nil || !l.config.GetSpace().IsCritical {
			break
		}
		err = l.runSegmentPlan(ctx, plan, replace)
	}
	return err
}

// planReplacements returns the plans with the smallest copies first. It requires maintenanceToken.
func (l *Log) planReplacements(replacements []Replacement) ([]*segmentPlan, error) {
	plans := map[*segment]*segmentPlan{}
	for _, replacement := range replacements {
		view, err := l.OpenView(replacement.GroupID, replacement.Index)
		if err != nil {
			return nil, err
		}
		// An unreadable row must not prevent the other replacements.
		_ = view.visitLocation(replacement.Index, func(stored location) {
			l.mutex.Lock()
			defer l.mutex.Unlock()
			if s := l.segments[stored.segment]; s != nil && l.isIndexed(s) {
				plan := cmp.Or(plans[s], &segmentPlan{segment: s, liveBytes: s.liveBytes})
				plans[s], plan.groupIDs, plan.gainBytes = plan, append(plan.groupIDs, replacement.GroupID), plan.gainBytes+replacement.GainBytes
			}
		})
		view.Close()
	}
	return slices.SortedFunc(maps.Values(plans), func(a, b *segmentPlan) int {
		return cmp.Or(cmp.Compare(a.liveBytes-a.gainBytes, b.liveBytes-b.gainBytes), cmp.Compare(a.segment.number, b.segment.number))
	}), nil
}

func (l *Log) runSegmentPlan(ctx context.Context, plan *segmentPlan, replace func(groupIDs []uint64) error) error {
	s, isDue := plan.segment, false
	err := l.runExclusively(ctx, func() error {
		plan.liveBytes = s.liveBytes
		isDue = !s.isObsolete && s.canRewrite() && plan.gainBytes > s.liveBytes/minGarbageDivisor &&
			s.liveBytes-plan.gainBytes <= l.getRewriteRoomBytes(l.config.GetSpace())
		if isDue && l.repairWriter != nil && l.repairWriter.segment == s {
			return l.closeRepairWriter()
		}
		return nil
	})
	if err != nil || !isDue {
		return err
	}
	if err := replace(plan.groupIDs); err != nil {
		return err
	}
	return l.runExclusively(ctx, func() error {
		if 0 < s.liveBytes && s.liveBytes < plan.liveBytes && s.canRewrite() {
			if err := l.rewriteSegments(ctx, []*segment{s}); err != nil {
				return err
			}
		}
		return cmp.Or(l.freeSegments(0), l.returnBallast(ctx))
	})
}
