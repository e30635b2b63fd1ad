package importer

import (
	"fmt"
	"slices"
	"strings"
)

// The oracle knows which logical file each row is, and which of its versions the log has. A refusal is never wrong.
// A wrong save or duplicate ends the history, and must belong to one of these classes, which no rule can decide.
const (
	classReusedPath      = "another file has the path and bytes of a saved one"
	classMovedAndEdited  = "a file changed its path, name and bytes between two imports"
	classSharedVersions  = "another file took the path of a saved one, and counts as that file since"
	classReturnedVersion = "a file was saved with other bytes at another path, and returned to its former path and bytes"
	classMovedEmptyFile  = "an empty file changed its path, or was listed both with and without an ID"
	classRenamedNoPath   = "a file without a path changed its name"
	classMovedUnchecked  = "a client without a checked offset sent a moved file under another or a shared name"
	classError           = "error"
)

type logicalFile struct {
	number           int
	path, content    string
	hasID, wasEdited bool
	// savedContent and savedOffset describe the latest version in the log, if isSaved is set.
	isSaved      bool
	savedContent string
	savedOffset  uint64
}

// world is a set of files and the log that they are imported into.
type world struct {
	testLog
	files     []*logicalFile
	fileCount int
	runCount  uint64
	// owners holds the number of the logical file of each record.
	owners []int
	// hasSwappedID is set once a file has given its ID to the record of an equal file whose path it took.
	hasSwappedID bool
	// trace holds the operations. It is only formatted for a failure.
	trace [][]any
	// class is that of the first wrong verdict, or empty.
	class string
}

// step is one row of a run.
type step struct {
	file *logicalFile
	// checked is the file at the time of the check.
	checked logicalFile
	row     Row
	verdict Verdict
	// request is the append, if verdict has StateSave.
	request Request
	run     []*step
}

func (w *world) addTrace(format string, arguments ...any) {
	w.trace = append(w.trace, append([]any{format}, arguments...))
}

func (w *world) formatTrace() string {
	lines := []string{fmt.Sprintf("job ID %q", w.jobID)}
	for _, entry := range w.trace {
		lines = append(lines, fmt.Sprintf(entry[0].(string), entry[1:]...))
	}
	return strings.Join(lines, "\n")
}

func (s *step) String() string {
	text := fmt.Sprintf("file %d: %q as %q = %q, correction %t, assumption %d", s.file.number, s.row.Path, s.row.Name, s.checked.content, s.row.IsCorrection, s.row.Assumption)
	if s.row.CorrectsOffset != nil {
		text += fmt.Sprint(", corrects ", *s.row.CorrectsOffset)
	}
	return fmt.Sprintf("{%s: %s}", text, s.verdict.State)
}

func (w *world) createFile(path, content string, hasID bool) {
	w.files = append(w.files, &logicalFile{number: w.fileCount, path: path, content: content, hasID: hasID})
	w.fileCount++
}

func (f *logicalFile) edit(content string) { f.content, f.wasEdited = content, f.isSaved }

func (w *world) listFreePaths(paths []string) []string {
	return slices.DeleteFunc(slices.Clone(paths), func(path string) bool {
		return slices.ContainsFunc(w.files, func(f *logicalFile) bool { return f.path == path })
	})
}

func (w *world) getExpectedState(file *logicalFile, row Row) State {
	switch {
	case file.isSaved && file.savedContent == file.content:
		return StateDuplicate
	case file.isSaved && w.jobID != "" && !row.IsCorrection:
		return StateConflict
	}
	return StateSave
}

// planRun checks a list. With hashesLate, a row is hashed for the check only if the rule asks for that.
func (w *world) planRun(files []*logicalFile, rows []Row, savedOffsets []OffsetRange, hashesLate bool) []*step {
	list := List{JobID: w.jobID, Rows: slices.Clone(rows), SavedOffsets: savedOffsets}
	for index := range list.Rows {
		if hashesLate {
			list.Rows[index].Digest = nil
		}
	}
	var verdicts []Verdict
	for verdicts == nil || slices.Contains(listStates(verdicts), StateNeedsDigest) {
		for index, verdict := range verdicts {
			if verdict.State == StateNeedsDigest {
				list.Rows[index].Digest = rows[index].Digest
			}
		}
		verdicts = Decide(list, w.records)
	}
	w.runCount++
	run := make([]*step, len(rows))
	for index, file := range files {
		request := w.makeRequest(rows[index], verdicts[index], uint64(len(w.records)), w.runCount)
		request.HasUncheckedDigest = list.Rows[index].Digest == nil
		run[index] = &step{file, *file, rows[index], verdicts[index], request, run}
	}
	w.addTrace("check %d %v, omitted %v", w.runCount, run, savedOffsets)
	return run
}

// planUncheckedRun returns the appends of a client that follows the documented headers, and checks nothing.
func (w *world) planUncheckedRun(files []*logicalFile, rows []Row) []*step {
	run := make([]*step, len(rows))
	for index, row := range rows {
		file := makeImportFile(row)
		for otherIndex, other := range rows {
			if otherIndex != index && other.Name == row.Name {
				if file.SharesName = true; otherIndex < index && files[otherIndex].content == files[index].content {
					file.Copy++
				}
			}
		}
		run[index] = &step{files[index], *files[index], row, Verdict{State: StateSave}, Request{JobID: w.jobID, File: file, Digest: row.Digest}, run}
	}
	w.addTrace("send unchecked %v", run)
	return run
}

// runSteps returns the final verdicts up to the first refusal or wrong verdict.
func (w *world) runSteps(steps []*step) (verdicts []Verdict) {
	for _, s := range steps {
		if w.class != "" {
			break
		}
		verdict, earlierCount := s.verdict, len(w.records)
		if verdict.State == StateSave {
			verdict = w.commit(s.request)
			s.checked.isSaved, s.checked.savedContent = s.file.isSaved, s.file.savedContent
			w.addTrace("commit file %d of run %d: %s", s.file.number, s.request.File.RunId, verdict.State)
		}
		if verdict.IsRefusal() {
			break
		}
		if verdict.State == StateSave {
			w.owners = append(w.owners, s.file.number)
		}
		if expected := w.getExpectedState(&s.checked, s.row); verdict.State != expected {
			w.addTrace("file %d: %s, expected %s", s.file.number, verdict.State, expected)
			w.class = w.classifyError(s, verdict, expected, w.records[:earlierCount])
			break
		}
		w.addID(s.row.ID, verdict)
		w.hasSwappedID = w.hasSwappedID || verdict.AddsID && w.owners[verdict.Record.Offset] != s.file.number
		if verdict.State == StateSave {
			s.file.isSaved, s.file.savedContent, s.file.savedOffset = true, s.checked.content, verdict.Record.Offset
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// isSameLocation reports whether row has the path of record, or its name if either has no path.
func isSameLocation(row Row, record Record) bool {
	if row.Path == "" || record.Path == "" {
		return row.Name == record.Name
	}
	return row.Path == record.Path
}

// hasReusedPath reports whether s is a duplicate only by the location of a record of another logical file.
func (w *world) hasReusedPath(s *step, verdict Verdict) bool {
	return verdict.State == StateDuplicate && slices.ContainsFunc(w.records, func(record Record) bool {
		hasTwoIDs := record.ID != "" && s.row.ID != "" && record.Name == record.ID
		return isSameLocation(s.row, record) && w.getOriginalOffset(record.Offset) == verdict.OriginalOffset && !hasTwoIDs && w.owners[record.Offset] != s.file.number
	})
}

func (w *world) classifyError(s *step, verdict Verdict, expected State, earlier []Record) string {
	var last Record
	ownFiles := make(map[uint64]bool)
	for _, record := range earlier {
		if w.owners[record.Offset] == s.file.number {
			last, ownFiles[w.getOriginalOffset(record.Offset)] = record, true
		}
	}
	explainsOwnRecord := func(other *step) bool {
		return other != s && w.hasReusedPath(other, other.verdict) && (ownFiles[other.verdict.OriginalOffset] || slices.Equal(other.row.Digest, last.Digest))
	}
	isMoved := verdict.State == StateSave && !isSameLocation(s.row, last) && (s.row.ID == "" || last.ID == "")
	isRenamed := isMoved && s.row.Name != last.Name
	switch {
	case w.hasReusedPath(s, verdict), verdict.State == StateSave && slices.ContainsFunc(s.run, explainsOwnRecord):
		return classReusedPath
	case isRenamed && expected == StateConflict:
		return classMovedAndEdited
	case s.row.Path == "" && verdict.State == StateSave && s.row.Name != last.Name && (s.row.ID == "" || last.ID == ""):
		return classRenamedNoPath
	case s.checked.content == "" && verdict.State == StateSave && (isMoved || s.row.ID != last.ID || len(ownFiles) > 1):
		return classMovedEmptyFile
	case s.request.CheckedOffset == nil && (isRenamed || isMoved && s.request.File.SharesName):
		return classMovedUnchecked
	case verdict.State == StateDuplicate && len(ownFiles) > 1:
		return classReturnedVersion
	case w.hasSwappedID, slices.ContainsFunc(w.records, func(r Record) bool {
		return ownFiles[w.getOriginalOffset(r.Offset)] && w.owners[r.Offset] != s.file.number
	}):
		return classSharedVersions
	}
	return classError
}
