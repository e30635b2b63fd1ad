package importer

import (
	"slices"
	"strings"
)

// assumedRow is a row that is assumed to be saved.
type assumedRow struct {
	*decidedRow
	// earlier is the verdict without the assumption.
	earlier Verdict
	// lostTies holds the ties whose records other rows have taken.
	lostTies []tie
}

// tie identifies the rows with unknown bytes that fit a record equally well.
type tie struct{ pathEnd, size string }

func (r *Row) isAssumedSaved() bool {
	return r.Assumption == AssumeSaved || r.Assumption == AssumeSavedIfSameName
}

// applyAssumptions pairs the rows that are assumed to be saved with unexplained records: those
// with their names first, and among these the ones with the longest common end of the path.
func (d *decision) applyAssumptions() {
	var assumed []*assumedRow
	maxElementCount := 1
	for index := range d.rows {
		r := &d.rows[index]
		// An empty file is not ambiguous by its bytes, but must not be saved again with the rest of its moved directory.
		isMovable := r.verdict.State == StateAmbiguous && !r.verdict.IsMatchedCorrection || r.verdict.State == StateSave && r.match == nil && r.isEmpty()
		if isMovable && r.isAssumedSaved() {
			assumed, maxElementCount = append(assumed, &assumedRow{decidedRow: r, earlier: *r.verdict}), max(maxElementCount, strings.Count(r.Path, "/"))
		}
	}
	winners := make(map[tie][]*assumedRow)
	for elementCount := maxElementCount; elementCount > 0; elementCount-- {
		assumed = slices.DeleteFunc(assumed, func(r *assumedRow) bool { return d.pairByName(r, elementCount, winners) })
	}
	assumed = slices.DeleteFunc(assumed, func(r *assumedRow) bool {
		if r.Assumption != AssumeSaved || r.verdict.State != StateAmbiguous {
			return false
		}
		return r.pairWith(d.findDuplicateOf(r.decidedRow))
	})
	for _, r := range assumed {
		// Either this row or a winner is missing, and without their bytes nothing says which.
		for _, lost := range r.lostTies {
			for _, winner := range winners[lost] {
				*winner.verdict = winner.earlier
			}
			delete(winners, lost)
		}
		if len(r.lostTies) > 0 || r.Assumption == AssumeSaved && r.verdict.Cause == CauseEqualBytes {
			r.verdict.HasSameName = false
		} else {
			*r.verdict = d.checkDoubt(r.decidedRow)
		}
	}
}

// pairByName reports whether r has taken a record with its name. If elementCount is above 1, their paths end with that many equal elements.
func (d *decision) pairByName(r *assumedRow, elementCount int, winners map[tie][]*assumedRow) bool {
	pathEnd, hasEnd := getPathEnd(r.Path, elementCount)
	key := tie{pathEnd, describeSize(r.SizeBytes)}
	if elementCount == 1 {
		pathEnd = ""
	} else if !hasEnd {
		return false
	}
	saved := d.findSameNameOf(r.decidedRow, pathEnd)
	// A rerun would find that version superseded, and would save an empty row instead of refusing it.
	if saved != nil && saved.file.isCorrected && r.isEmpty() {
		saved = nil
	}
	isPaired := r.pairWith(saved)
	switch {
	case !d.isPresumedUnchanged(r.decidedRow) || !hasEnd:
	case isPaired:
		winners[key] = append(winners[key], r)
	case len(winners[key]) > 0:
		r.lostTies = append(r.lostTies, key)
	}
	return isPaired
}

// pairWith returns false if saved is nil.
func (r *assumedRow) pairWith(saved *version) bool {
	if saved != nil {
		*r.verdict = assumeDuplicate(r.decidedRow, saved)
	}
	return saved != nil
}

// getPathEnd returns the last elementCount elements of path, with their leading slash, if path has that many.
func getPathEnd(path string, elementCount int) (pathEnd string, hasEnd bool) {
	index := len(path)
	for range elementCount {
		if index = strings.LastIndexByte(path[:index], '/'); index < 0 {
			return "", false
		}
	}
	return path[index:], true
}

// assumeDuplicate explains saved by r. Nothing of an assumption is stored.
func assumeDuplicate(r *decidedRow, saved *version) Verdict {
	verdict := makeDuplicate(&r.Row, saved)
	verdict.IsAssumed, verdict.AddsID = true, false
	saved.isExplained, saved.file.isExplained = true, true
	return verdict
}
