package importer

import (
	"bytes"
	"cmp"
	"slices"
)

// Decide returns a verdict for each row of list, in about linear time.
//
// records holds records of list.JobID, in any order and with any repetitions. It must include, for each row, the records
// that step 1 finds and the latest one with its listed path; for each row that is no duplicate, those with its
// digest, name or path; and for each of these, the current version of its file and the versions that link the two.
func Decide(list List, records []Record) []Verdict { return decideList(list, records, false) }

// DecideStatus is Decide for a caller that may be unable to see the sources. A row with IsAbsent and without a digest is
// presumed unchanged: it is a duplicate if it matches, and ambiguous if an unexplained file has its name. It
// needs a digest only if the record lacks the SHA256 or SizeBytes of the row.
func DecideStatus(list List, records []Record) []Verdict { return decideList(list, records, true) }

// decision is the state of one call of decideList.
type decision struct {
	*history
	candidates candidates
	isStatus   bool
	rows       []decidedRow
}

type decidedRow struct {
	Row
	// match is the result of step 1, or nil.
	match *file
	// isMatchedByOffset is set if CorrectsOffset gave match. The user has then identified the row, so step 4 does not apply.
	isMatchedByOffset bool
	// verdict has no State until a step has decided.
	verdict *Verdict
}

func decideList(list List, records []Record, isStatus bool) []Verdict {
	d := &decision{history: newHistory(list.JobID, records), isStatus: isStatus, rows: make([]decidedRow, len(list.Rows))}
	verdicts := make([]Verdict, len(list.Rows))
	for index, row := range list.Rows {
		row.Digest = d.findDigest(&row)
		d.rows[index] = decidedRow{Row: row, verdict: &verdicts[index]}
	}
	d.explainOffsets(list.SavedOffsets)
	d.refuseRepeatedNames()
	d.visitUndecided(d.match)
	d.matchKeyOnlyRecords()
	d.visitUndecided(d.compare)
	d.candidates = newCandidates(d.history, isStatus, slices.ContainsFunc(list.Rows, func(row Row) bool { return row.isAssumedSaved() }))
	d.visitUndecided(func(r *decidedRow) { *r.verdict = d.checkDoubt(r) })
	d.applyAssumptions()
	d.findPredecessors()
	for _, r := range d.rows {
		r.verdict.Digest = r.Digest
	}
	return verdicts
}

func (d *decision) visitUndecided(visit func(*decidedRow)) {
	for index := range d.rows {
		if r := &d.rows[index]; r.verdict.State == 0 {
			visit(r)
		}
	}
}

// explainOffsets treats each record in ranges as the duplicate of an omitted row.
func (d *decision) explainOffsets(ranges []OffsetRange) {
	index := 0
	for _, r := range slices.SortedFunc(slices.Values(ranges), func(a, b OffsetRange) int { return cmp.Compare(a.First, b.First) }) {
		first, _ := d.searchOffset(r.First)
		for index = max(index, first); index < len(d.versions) && d.versions[index].Offset <= r.Last; index++ {
			v := d.versions[index]
			if v.isExplained, v.file.isExplained = true, true; v == v.file.getCurrent() {
				v.file.rowCount++
			}
		}
	}
}

// refuseRepeatedNames refuses the rows that would match each other's records.
func (d *decision) refuseRepeatedNames() {
	type counts struct{ all, withID, withoutPath int }
	byName := make(map[string]counts, len(d.rows))
	d.visitUndecided(func(r *decidedRow) {
		count := byName[r.Name]
		if count.all++; r.ID != "" {
			count.withID++
		}
		if r.Path == "" {
			count.withoutPath++
		}
		byName[r.Name] = count
	})
	d.visitUndecided(func(r *decidedRow) {
		if count := byName[r.Name]; r.ID != "" && count.withID > 1 || count.withoutPath > 0 && count.all > 1 {
			*r.verdict = Verdict{State: StateConflict, Cause: CauseRepeatedName}
		}
	})
}

func (d *decision) isPresumedUnchanged(r *decidedRow) bool {
	return d.isStatus && r.IsAbsent && len(r.Digest) == 0
}

// match is step 1.
func (d *decision) match(r *decidedRow) {
	if r.match = d.matchRow(&r.Row, true); r.match == nil && r.CorrectsOffset != nil {
		if r.match = d.matchOffset(&r.Row); r.match == nil {
			*r.verdict = Verdict{State: StateConflict, Cause: CauseInvalidOffset}
		}
		r.isMatchedByOffset = r.match != nil
	}
	if r.match != nil && len(r.Digest) == 0 && !d.isPresumedUnchanged(r) {
		r.verdict.State = StateNeedsDigest
	} else if r.match != nil {
		r.match.rowCount++
	}
}

// matchKeyOnlyRecords gives each key-only record to one unmatched row with its name and bytes, in the order of both.
// A row with an ID also takes the record of an end of its path, which may be its name from before it had the ID.
func (d *decision) matchKeyOnlyRecords() {
	type key struct{ name, digest string }
	queues := make(map[key][]*version)
	for _, v := range d.versions {
		if v.IsKeyOnly && v.file.rowCount == 0 && v.file.id == "" && len(v.file.versions) == 1 {
			queues[key{v.Name, string(v.Digest)}] = append(queues[key{v.Name, string(v.Digest)}], v)
		}
	}
	if len(queues) == 0 {
		return
	}
	for _, allowsEnds := range []bool{false, true} {
		d.visitUndecided(func(r *decidedRow) {
			for name := range r.ListNames() {
				if r.match != nil || name != r.Name && (!allowsEnds || r.ID == "") {
					break
				}
				if key := (key{name, string(r.Digest)}); len(queues[key]) > 0 {
					r.match, queues[key] = queues[key][0].file, queues[key][1:]
					r.match.rowCount++
				}
			}
		})
	}
}

// compare is steps 2 and 3. It leaves a row undecided if step 4 applies.
func (d *decision) compare(r *decidedRow) {
	if r.match == nil {
		return
	}
	file, current := r.match, r.match.getCurrent()
	if file.rowCount > 1 {
		*r.verdict = makeVerdict(StateConflict, CauseRepeatedFile, current)
		return
	}
	if d.isPresumedUnchanged(r) && !r.contradicts(&current.Record) {
		if len(r.SHA256) > 0 || r.SizeBytes != nil && current.SizeBytes == nil {
			r.verdict.State, file.isExplained = StateNeedsDigest, true
			return
		}
		r.Digest = current.Digest
	}
	verdict := d.compareRow(&r.Row, file, r.isCorrection())
	switch {
	case verdict.State == StateSave:
		if file.isExplained, file.isCorrected = true, d.hasJob; !r.isMatchedByOffset {
			return
		}
	case verdict.State == StateDuplicate:
		verdict.CanBeOmitted = d.isStatus || !r.IsAbsent
		file.isExplained, current.isExplained = true, verdict.CanBeOmitted
	case verdict.Cause == CauseSwitchedLink && r.Assumption == AssumeNew:
		verdict = makeVerdict(StateSave, 0, r.match.getCurrent())
		verdict.IsAssumed, file.isExplained, current.isExplained = true, true, true
	case verdict.Cause == CauseSwitchedLink && r.Assumption != AssumeNothing:
		verdict = assumeDuplicate(r, current)
	}
	*r.verdict = verdict
}

// checkDoubt is steps 4 and 5.
func (d *decision) checkDoubt(r *decidedRow) Verdict {
	var verdict Verdict
	switch equal, named := d.findEqualBytesOf(r), d.findEqualNameOf(r); {
	case equal != nil && !d.isSupersededInJob(equal) && (!r.isEmpty() || equal.file == named.getFile()):
		verdict = makeVerdict(StateAmbiguous, CauseEqualBytes, equal)
	case named != nil:
		verdict = makeVerdict(StateAmbiguous, CauseEqualName, named.file.getCurrent())
	case equal != nil && !r.isEmpty():
		verdict = makeVerdict(StateAmbiguous, CauseEarlierBytes, equal.file.getCurrent())
	default:
		verdict = makeVerdict(StateSave, 0, r.match.getCurrent())
	}
	switch isAmbiguous := verdict.State == StateAmbiguous; {
	case r.Assumption == AssumeNew:
		verdict = makeVerdict(StateSave, 0, r.match.getCurrent())
		verdict.IsAssumed = isAmbiguous
	case len(r.Digest) == 0 && !d.isPresumedUnchanged(r) && (isAmbiguous || r.Assumption != AssumeNothing):
		verdict = Verdict{State: StateNeedsDigest}
	case isAmbiguous && r.match != nil && r.isCorrection():
		verdict.IsMatchedCorrection = true
	case isAmbiguous:
		if same := d.findSameNameOf(r, ""); same != nil {
			verdict = makeVerdict(StateAmbiguous, CauseEqualBytes, same)
			verdict.HasSameName = true
		}
		verdict.IsReverted = findEarlierBytes(&r.Row, r.match) != nil
	}
	return verdict
}

// isSupersededInJob reports whether a correction has replaced v. No row is a duplicate of such a version, with any Assumption.
func (d *decision) isSupersededInJob(v *version) bool { return d.hasJob && v != v.file.getCurrent() }

// findEqualBytesOf returns the version that makes r ambiguous by its bytes, or nil. A superseded version with
// the name of r precedes a current one with another name only if r may be a rollback of its file.
func (d *decision) findEqualBytesOf(r *decidedRow) *version {
	if len(r.Digest) == 0 {
		return nil
	}
	equal := cmp.Or(findEarlierBytes(&r.Row, r.match), d.candidates.findEqualBytes(&r.Row, r.match, false))
	if equal != nil && d.isSupersededInJob(equal) && (r.match != nil || equal.file.isExplained || bytes.Equal(r.Digest, equal.file.getCurrent().Digest)) {
		return cmp.Or(d.findDuplicateOf(r), equal)
	}
	return equal
}

// findDuplicateOf returns the version that r would take with AssumeSaved, or nil.
func (d *decision) findDuplicateOf(r *decidedRow) *version {
	if !d.hasJob || len(r.Digest) == 0 {
		return d.findEqualBytesOf(r)
	}
	return d.candidates.findEqualBytes(&r.Row, r.match, true)
}

// findEqualNameOf also applies without a job ID while the bytes of r are unknown, because they may be those of the result.
func (d *decision) findEqualNameOf(r *decidedRow) *version {
	if r.match != nil || !d.hasJob && len(r.Digest) > 0 {
		return nil
	}
	return d.candidates.findEqualName(&r.Row)
}

// findSameNameOf returns an unexplained version with the bytes of r, and with its name or an end of its path, or nil.
// Unless pathEnd is empty, the version's path ends with that. With a job ID, the version is current.
func (d *decision) findSameNameOf(r *decidedRow, pathEnd string) *version {
	if len(r.Digest) == 0 {
		if !d.isPresumedUnchanged(r) || r.match != nil || len(r.SHA256) > 0 {
			return nil
		}
		return d.candidates.findSameName(describeSize(r.SizeBytes), pathEnd, &r.Row, nil, true)
	}
	if earlier := findEarlierBytes(&r.Row, r.match); earlier != nil && !d.hasJob && slices.Contains(slices.Collect(r.ListNames()), earlier.Name) {
		return earlier
	}
	return d.candidates.findSameName(string(r.Digest), pathEnd, &r.Row, r.match, d.hasJob)
}
