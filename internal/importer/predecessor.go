package importer

import "iter"

// predecessorKey selects the unexplained files whose path ends with pathEnd.
type predecessorKey struct {
	// name is empty if pathEnd is the whole path.
	name, pathEnd string
	// isWithoutID omits the files with an ID, which no row with another one can correct.
	isWithoutID bool
}

// listPredecessorKeys yields the keys of a row or a record, the most specific first.
func listPredecessorKeys(name, path string, isWithoutID bool) iter.Seq[predecessorKey] {
	return func(yield func(predecessorKey) bool) {
		if path != "" && !yield(predecessorKey{"", path, isWithoutID}) {
			return
		}
		for index := 0; index <= len(path); index++ {
			if (index == len(path) || path[index] == '/') && !yield(predecessorKey{name, path[index:], isWithoutID}) {
				return
			}
		}
	}
}

// findPredecessors sets Verdict.HasPredecessor. It is the last step, and changes no State. The candidates of a row with CauseEqualName
// are the files that no row would take with AssumeSaved. Of those, exactly one must share the longest end of the path
// with the row, and no other row may share as much with that file.
func (d *decision) findPredecessors() {
	var rows []*decidedRow
	for index := range d.rows {
		if r := &d.rows[index]; r.verdict.Cause == CauseEqualName {
			rows = append(rows, r)
		}
	}
	if len(rows) == 0 {
		return
	}
	files := d.indexUnclaimedFiles()
	type claim struct {
		// row is nil if several rows have pathEndBytes.
		row          *decidedRow
		pathEndBytes int
	}
	claims := make(map[*file]claim)
	for _, r := range rows {
		for key := range listPredecessorKeys(r.Name, r.Path, r.ID != "") {
			found, hasFiles := files[key]
			if !hasFiles {
				continue
			}
			if other, isClaimed := claims[found]; !isClaimed || other.pathEndBytes < len(key.pathEnd) {
				claims[found] = claim{r, len(key.pathEnd)}
			} else if other.pathEndBytes == len(key.pathEnd) {
				claims[found] = claim{nil, len(key.pathEnd)}
			}
			break
		}
	}
	for found, claim := range claims {
		if found != nil && claim.row != nil {
			*claim.row.verdict = makeVerdict(StateAmbiguous, CauseEqualName, found.getCurrent())
			claim.row.verdict.HasPredecessor = true
		}
	}
}

// indexUnclaimedFiles first explains one record for each row with CauseEqualBytes. The result has nil for a key of several files.
func (d *decision) indexUnclaimedFiles() map[predecessorKey]*file {
	for index := range d.rows {
		if r := &d.rows[index]; r.verdict.Cause == CauseEqualBytes {
			if equal := d.findEqualBytesOf(r); equal != nil {
				equal.isExplained, equal.file.isExplained = true, true
			}
		}
	}
	files := make(map[predecessorKey]*file)
	for _, v := range d.versions {
		for _, isWithoutID := range []bool{false, true} {
			if v.file.isExplained || v.IsKeyOnly || isWithoutID && v.file.id != "" {
				break
			}
			for key := range listPredecessorKeys(v.Name, v.Path, isWithoutID) {
				if other, hasFiles := files[key]; !hasFiles {
					files[key] = v.file
				} else if other != v.file {
					files[key] = nil
				}
			}
		}
	}
	return files
}
