package importer

import (
	"bytes"
	"slices"
	"strconv"
)

// candidates indexes the versions for step 4. An explained version stays explained, so a search
// drops those that it passes, and all searches together take linear time.
type candidates map[candidateKey][]*version

// candidateKey selects the versions with equal values in its first three fields, of which each may be unused.
type candidateKey struct {
	// content is a digest or, for DecideStatus, a result of describeSize. With content, path is a result of getPathEnd.
	content, name, path           string
	usesName, hasID, isSuperseded bool
}

func newCandidates(h *history, indexesSizes, indexesPathEnds bool) candidates {
	c := make(candidates)
	for _, v := range h.versions {
		if v.isExplained && v.file.isExplained {
			continue
		}
		keys := []candidateKey{{content: string(v.Digest)}, {content: string(v.Digest), name: v.Name, usesName: true}}
		if !v.IsKeyOnly {
			keys = append(keys, candidateKey{name: v.Name, usesName: true}, candidateKey{path: v.Path})
		}
		if indexesSizes {
			keys = append(keys, candidateKey{content: describeSize(nil), name: v.Name, usesName: true})
		}
		if indexesSizes && v.SizeBytes != nil {
			keys = append(keys, candidateKey{content: describeSize(v.SizeBytes), name: v.Name, usesName: true})
		}
		for _, key := range keys {
			for elementCount := 2; indexesPathEnds && key.usesName && key.content != ""; elementCount++ {
				if key.path, _ = getPathEnd(v.Path, elementCount); key.path == "" {
					break
				}
				keys = append(keys, key)
			}
		}
		for _, key := range keys {
			// A superseded version without an ID may be another file, whose path the one with the ID took.
			key.isSuperseded = v != v.file.getCurrent()
			key.hasID = v.ID != "" || v.file.id != "" && (key.content == "" || !key.isSuperseded)
			c[key] = append(c[key], v)
		}
	}
	return c
}

func describeSize(sizeBytes *uint64) string {
	if sizeBytes == nil {
		return "any size"
	}
	return "size " + strconv.FormatUint(*sizeBytes, 10)
}

// findLatest returns the latest unexplained version of key, or nil. It prefers current versions, and skips those of ownFile.
// A file with an ID counts only for a row without one, because a row with that ID has matched it.
func (c candidates) findLatest(key candidateKey, row *Row, ownFile *file, needsCurrent bool) (latest *version) {
	isExplained := func(v *version) bool { return v.isExplained }
	if key.content == "" {
		isExplained = func(v *version) bool { return v.file.isExplained }
	}
	for _, key.isSuperseded = range []bool{false, true} {
		if key.isSuperseded && (needsCurrent || latest != nil) {
			break
		}
		for _, key.hasID = range []bool{false, true} {
			if key.hasID && row.ID != "" {
				break
			}
			versions := c[key]
			start := len(versions)
			for start > 0 && (isExplained(versions[start-1]) || versions[start-1].file == ownFile) {
				start--
			}
			if start < len(versions) {
				c[key] = versions[:start+len(slices.DeleteFunc(versions[start:], isExplained))]
			}
			if start > 0 && (latest == nil || versions[start-1].Offset > latest.Offset) {
				latest = versions[start-1]
			}
		}
	}
	return latest
}

// findSameName returns an unexplained version of another file with content, and with the name of row or an end of its path, or nil.
func (c candidates) findSameName(content, pathEnd string, row *Row, ownFile *file, needsCurrent bool) *version {
	for name := range row.ListNames() {
		if v := c.findLatest(candidateKey{content: content, name: name, path: pathEnd, usesName: true}, row, ownFile, needsCurrent); v != nil {
			return v
		}
	}
	return nil
}

// findEqualBytes returns an unexplained version of another file with the bytes of row, or nil. It prefers those of findSameName.
func (c candidates) findEqualBytes(row *Row, ownFile *file, needsCurrent bool) *version {
	if row.Path == "" {
		return c.findSameName(string(row.Digest), "", row, ownFile, needsCurrent)
	}
	latest := c.findLatest(candidateKey{content: string(row.Digest)}, row, ownFile, needsCurrent)
	if latest != nil {
		if named := c.findSameName(string(row.Digest), "", row, ownFile, needsCurrent); named != nil {
			return named
		}
	}
	return latest
}

// findEqualName returns a version of an unexplained file with the path or the name of row, or nil.
func (c candidates) findEqualName(row *Row) *version {
	if row.Path != "" {
		if v := c.findLatest(candidateKey{path: row.Path}, row, nil, false); v != nil {
			return v
		}
	}
	return c.findLatest(candidateKey{name: row.Name, usesName: true}, row, nil, false)
}

// findEarlierBytes returns an unexplained version of ownFile, which may be nil, with the bytes of row. A correction has none.
func findEarlierBytes(row *Row, ownFile *file) *version {
	if ownFile == nil || row.isCorrection() {
		return nil
	}
	for _, v := range slices.Backward(ownFile.versions) {
		if !v.isExplained && bytes.Equal(v.Digest, row.Digest) {
			return v
		}
	}
	return nil
}
