package importer

import (
	"bytes"
	"iter"
)

// predecessorKey selects the unexplained files whose path ends with pathEnd.
type predecessorKey struct {
	// name is empty if pathEnd is the whole path.
	name, pathEnd string
	// digest, if set, instead selects the files of which a version has it.
	digest string
	// isWithoutID omits the files with an ID, which no row with another one can correct.
	isWithoutID bool
}

// getSpecificity is higher for a key that is stronger evidence for its file.
func (k predecessorKey) getSpecificity() int {
	if k.digest != "" {
		return -1
	}
	return len(k.pathEnd)
}

// listPredecessorKeys yields the keys of a row or a record, the most specific first.
func listPredecessorKeys(name, path string, digest []byte, isWithoutID bool) iter.Seq[predecessorKey] {
	return func(yield func(predecessorKey) bool) {
		if path != "" && !yield(predecessorKey{pathEnd: path, isWithoutID: isWithoutID}) {
			return
		}
		for index := 0; index <= len(path); index++ {
			if (index == len(path) || path[index] == '/') && !yield(predecessorKey{name: name, pathEnd: path[index:], isWithoutID: isWithoutID}) {
				return
			}
		}
		if len(digest) > 0 && !bytes.Equal(digest, emptyDigest) {
			yield(predecessorKey{digest: string(digest), isWithoutID: isWithoutID})
		}
	}
}

// findPredecessors sets Verdict.HasPredecessor. It is the last step, and changes no State. The candidates of an unmatched row with MayBeNextVersion
// are the files that no row matches or would take with AssumeSaved. Of those, exactly one must share the longest end of the path
// with the row, or else have a version with its bytes, and no other row may share as much with that file.
func (d *decision) findPredecessors() {
	var rows []*decidedRow
	for index := range d.rows {
		if r := &d.rows[index]; r.match == nil && r.verdict.MayBeNextVersion() {
			rows = append(rows, r)
		}
	}
	if len(rows) == 0 {
		return
	}
	files := d.indexUnclaimedFiles()
	type claim struct {
		// row is nil if the keys of several rows are as specific as key.
		row *decidedRow
		key predecessorKey
	}
	claims := make(map[*file]claim)
	for _, r := range rows {
		for key := range listPredecessorKeys(r.Name, r.Path, r.Digest, r.ID != "") {
			found, hasFiles := files[key]
			if !hasFiles {
				continue
			}
			if other, isClaimed := claims[found]; !isClaimed || other.key.getSpecificity() < key.getSpecificity() {
				claims[found] = claim{r, key}
			} else if other.key.getSpecificity() == key.getSpecificity() {
				claims[found] = claim{nil, key}
			}
			break
		}
	}
	for found, claim := range claims {
		if found != nil && claim.row != nil {
			*claim.row.verdict = makeVerdict(StateAmbiguous, CauseEqualName, found.getCurrent())
			if claim.row.verdict.HasPredecessor = true; claim.key.digest != "" {
				claim.row.verdict.Cause = CauseEarlierBytes
			}
		}
	}
}

// indexUnclaimedFiles first explains one record for each row with CauseEqualBytes. The result has nil for a key of several files.
func (d *decision) indexUnclaimedFiles() map[predecessorKey]*file {
	for index := range d.rows {
		if r := &d.rows[index]; r.verdict.Cause == CauseEqualBytes && !r.verdict.IsMatchedCorrection {
			if equal := d.findDuplicateOf(r); equal != nil {
				equal.isExplained, equal.file.isExplained = true, true
			}
		}
	}
	files := make(map[predecessorKey]*file)
	for _, v := range d.versions {
		for _, isWithoutID := range []bool{false, true} {
			if v.file.isExplained || v.file.rowCount > 0 || v.IsKeyOnly || isWithoutID && v.file.id != "" {
				break
			}
			for key := range listPredecessorKeys(v.Name, v.Path, v.Digest, isWithoutID) {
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
