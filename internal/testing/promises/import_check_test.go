package promises

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"github.com/milvale/sidelog/internal/tools/history"
	"slices"
	"testing"
)

// entry is what a reader gets of a file or line. Its bytes start with the name of its job and a space.
type entry struct{ jobName, digest, metadata, jobID string }

func newEntry(data []byte, metadata, jobID string) entry {
	jobName, _, _ := bytes.Cut(data, []byte(" "))
	return entry{string(jobName), fmt.Sprintf("%.8x", sha256.Sum256(data)), metadata, jobID}
}

type storedEntry struct {
	entry
	timeUnixMs int64
	isBatchEnd bool
}

// outputLine is what a command printed for one file or line.
type outputLine struct {
	Offset    int
	Duplicate bool
	Path      string
	State     string
}

// jobRun is one run of `import` or `append --lines --key` with the first entryCount entries of a job.
type jobRun struct {
	commandResult
	entryCount int
	// output is indexed like the job's entries.
	output map[int]outputLine
	// hasChangedInput is set if an entry differs from the one that an earlier run saved.
	hasChangedInput bool
}

// importHistory is the whole log of one group, and the commands that wrote to it.
type importHistory struct {
	log []storedEntry
	// entries and runs are indexed by the job's name.
	entries map[string][]entry
	runs    map[string][]jobRun
	// inheritedCount is the number of records that a restore or recovery kept.
	inheritedCount int
}

func checkImports(h *importHistory) (found violations) {
	offsets := map[string][]int{}
	for offset, stored := range h.log {
		index, expected := len(offsets[stored.jobName]), h.entries[stored.jobName]
		found.require(index < len(expected) && expected[index] == stored.entry, "once and in order", "offset %d holds %+v, which is not entry %d of its job", offset, stored, index)
		offsets[stored.jobName] = append(offsets[stored.jobName], offset)
	}
	for name, runs := range h.runs {
		saved := offsets[name]
		for _, run := range runs {
			found.require(run.exitCode != 1 || run.stderr != "", "named failure", "job %s failed without a message", name)
			if run.exitCode == 0 {
				found.require(!run.hasChangedInput, "conflict", "job %s succeeded with changed input", name)
				found.require(len(saved) >= run.entryCount && len(run.output) == run.entryCount, "complete",
					"job %s succeeded with %d entries, printed %d and saved %d", name, run.entryCount, len(run.output), len(saved))
			}
			for index, line := range run.output {
				found.require(index < len(saved) && saved[index] == line.Offset, "printed offset", "job %s printed %+v for entry %d, and has offsets %v", name, line, index, saved)
				wasSaved := line.Offset < h.inheritedCount || slices.ContainsFunc(runs, func(earlier jobRun) bool {
					_, isPrinted := earlier.output[index]
					return isPrinted && earlier.End < run.Start
				})
				found.require(line.Duplicate || !wasSaved, "duplicate", "job %s printed %+v for entry %d, which was saved before", name, line, index)
			}
		}
	}
	return found
}

// logCopy is a group that a restore or recovery made from an original.
type logCopy struct {
	original []storedEntry
	// minNextOffset is what the source had shown before it was copied.
	minNextOffset int
	// printed is the range that the backup or recovery announced.
	printed     offsetRange
	firstOffset int
	entries     []storedEntry
}

type offsetRange struct {
	FirstOffset int `json:"first_offset"`
	NextOffset  int `json:"next_offset"`
}

func checkCopy(c *logCopy) (found violations) {
	actual := offsetRange{c.firstOffset, c.firstOffset + len(c.entries)}
	found.require(actual == c.printed, "copied range", "the copy has offsets %v, and the command printed %v", actual, c.printed)
	found.require(actual.NextOffset >= c.minNextOffset, "current copy", "the copy ends at offset %d, before offset %d", actual.NextOffset, c.minNextOffset)
	for index, stored := range c.entries {
		offset := c.firstOffset + index
		found.require(offset < len(c.original) && c.original[offset] == stored, "equal copy", "offset %d holds %+v, unlike the original", offset, stored)
	}
	return found
}

func TestCheckerReportsEachImportViolation(t *testing.T) {
	a, b := newEntry([]byte("job A"), "part", "id"), newEntry([]byte("job B"), "part", "id")
	// A run that was killed after one file, and its rerun.
	build := func() *importHistory {
		return &importHistory{
			log:     []storedEntry{{entry: a}, {entry: b}, {entry: a}},
			entries: map[string][]entry{"job": {a, b, a}},
			runs: map[string][]jobRun{"job": {
				{commandResult: commandResult{Interval: history.Interval{Start: 1, End: 2}, exitCode: killedExitCode}, entryCount: 3, output: map[int]outputLine{0: {}}},
				{commandResult: commandResult{Interval: history.Interval{Start: 3, End: 4}}, entryCount: 3, output: map[int]outputLine{0: {Duplicate: true}, 1: {Offset: 1}, 2: {Offset: 2}}},
			}},
		}
	}
	checkBadHistories(t, build, checkImports, map[string]func(*importHistory){
		"once and in order/twice":     func(h *importHistory) { h.log = append(h.log, h.log[2]) },
		"once and in order/reordered": func(h *importHistory) { h.log[1], h.log[2] = h.log[2], h.log[1] },
		"once and in order/job ID":    func(h *importHistory) { h.log[1].jobID = "" },
		"complete/not saved":          func(h *importHistory) { h.log = h.log[:2] },
		"complete/not printed":        func(h *importHistory) { delete(h.runs["job"][1].output, 2) },
		"named failure":               func(h *importHistory) { h.runs["job"][0].exitCode = 1 },
		"conflict":                    func(h *importHistory) { h.runs["job"][1].hasChangedInput = true },
		"printed offset":              func(h *importHistory) { h.runs["job"][1].output[2] = outputLine{Duplicate: true} },
		"duplicate/rerun":             func(h *importHistory) { h.runs["job"][1].output[0] = outputLine{} },
		"duplicate/restored":          func(h *importHistory) { h.inheritedCount = 1 },
	})
}

func TestCheckerReportsEachCopyViolation(t *testing.T) {
	build := func() *logCopy {
		original := []storedEntry{{timeUnixMs: 1}, {timeUnixMs: 2}, {timeUnixMs: 3}}
		return &logCopy{original: original, minNextOffset: 2, printed: offsetRange{1, 2}, firstOffset: 1, entries: slices.Clone(original[1:2])}
	}
	checkBadHistories(t, build, checkCopy, map[string]func(*logCopy){
		"copied range":     func(c *logCopy) { c.printed.FirstOffset = 0 },
		"current copy":     func(c *logCopy) { c.minNextOffset = 3 },
		"equal copy/time":  func(c *logCopy) { c.entries[0].timeUnixMs++ },
		"equal copy/batch": func(c *logCopy) { c.entries[0].isBatchEnd = true },
	})
}
