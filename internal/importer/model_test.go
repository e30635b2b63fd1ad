package importer

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
)

var (
	historyDepth = flag.Int("history-depth", 6, "operations in each history of TestAllShortHistories")
	historyCount = flag.Uint64("history-count", 3000, "histories in each subtest of TestRandomHistories")
)

func (w *world) clone() *world {
	child := *w
	child.records, child.owners, child.trace, child.files = slices.Clone(w.records), slices.Clone(w.owners), slices.Clip(w.trace), nil
	for _, file := range w.files {
		child.files = append(child.files, new(*file))
	}
	return &child
}

// makeStateKey is equal for worlds that differ only in their numbering of files and runs.
func (w *world) makeStateKey() string {
	key := []byte(w.jobID)
	for _, file := range slices.SortedFunc(slices.Values(w.files), func(a, b *logicalFile) int { return cmp.Compare(a.path, b.path) }) {
		key = fmt.Append(key, "|", slices.Index(w.owners, file.number), file.path, file.content, ",", file.savedContent, file.wasEdited)
	}
	for _, record := range w.records {
		key = fmt.Append(key, "|", slices.Index(w.owners, w.owners[record.Offset]), w.getOriginalOffset(record.Offset), record.Path, string(record.Digest))
	}
	return string(key)
}

// listOrders returns prefix extended by each nonempty sequence of distinct further indexes below count.
func listOrders(prefix []int, count int) (orders [][]int) {
	for index := range count {
		if !slices.Contains(prefix, index) {
			order := append(slices.Clone(prefix), index)
			orders = append(append(orders, order), listOrders(order, count)...)
		}
	}
	return orders
}

// listOperations returns every change of a file, and every import, also an interrupted one.
func (w *world) listOperations() (operations []func(*world)) {
	freePaths, contents := w.listFreePaths([]string{"/a/p", "/b/p", "/a/q"}), []string{"A", "B"}
	for _, path := range freePaths {
		for _, content := range contents {
			operations = append(operations, func(w *world) { w.createFile(path, content, false) })
		}
	}
	for index, file := range w.files {
		for _, path := range freePaths {
			operations = append(operations, func(w *world) { w.files[index].path = path })
		}
		otherContent := contents[1-slices.Index(contents, file.content)]
		operations = append(operations, func(w *world) { w.files[index].edit(otherContent) }, func(w *world) { w.files = slices.Delete(w.files, index, index+1) })
	}
	for _, order := range listOrders(nil, len(w.files)) {
		hasEdit := slices.ContainsFunc(order, func(index int) bool { return w.files[index].wasEdited })
		for _, isCorrection := range slices.Compact([]bool{false, hasEdit}) {
			for lastIndex := range order {
				operations = append(operations, func(w *world) {
					var files []*logicalFile
					for _, index := range order {
						files = append(files, w.files[index])
					}
					w.runSteps(w.planRun(files, listing{isCorrection: isCorrection}.makeRows(files), nil, false)[:lastIndex+1])
				})
			}
		}
	}
	return operations
}

// listing says how files become rows.
type listing struct {
	mountPoint                       string
	hasIDs, omitsPaths, isCorrection bool
}

func (l listing) makeRows(files []*logicalFile) (rows []Row) {
	for _, file := range files {
		row := makeRow(l.mountPoint+file.path, file.content)
		if row.IsCorrection = l.isCorrection && file.wasEdited; file.hasID && l.hasIDs {
			row = row.withID(fmt.Sprint("id", file.number))
		}
		if l.omitsPaths {
			row.Path = ""
		}
		rows = append(rows, row)
	}
	return rows
}

func TestAllShortHistories(t *testing.T) {
	t.Parallel()
	frontier, isSeen, counts := []*world{{}, {testLog: testLog{jobID: "job"}}}, make(map[string]bool), make(map[string]int)
	for range *historyDepth {
		var next []*world
		for _, parent := range frontier {
			for _, apply := range parent.listOperations() {
				child := parent.clone()
				if apply(child); child.class == classError {
					t.Fatal(child.formatTrace())
				} else if child.class != "" {
					counts[child.class]++
				} else if key := child.makeStateKey(); !isSeen[key] {
					isSeen[key], next = true, append(next, child)
				}
			}
		}
		frontier = next
	}
	t.Log(len(isSeen), "states; undecidable:", counts)
	require.Positive(t, counts[classReusedPath], "the oracle finds no wrong verdict at all")
}

// randomHistory also has IDs, mount points, overrides, late hashing, resumed and concurrent runs.
type randomHistory struct {
	*world
	historyOptions
	t      *testing.T
	random *rand.Rand
	counts map[string]int
}

// historyOptions holds the probability of each feature, for a file or a list.
type historyOptions struct{ id, emptyFile, omittedPaths, uncheckedRun float64 }

func TestRandomHistories(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for name, options := range map[string]historyOptions{
		"NoIDs": {}, "SomeIDs": {id: 0.4}, "EmptyFiles": {id: 0.2, emptyFile: 0.3}, "WithoutPaths": {id: 0.2, omittedPaths: 0.4},
		"Unchecked": {id: 0.2, uncheckedRun: 0.5}, "AllIDs": {id: 1, emptyFile: 0.1, omittedPaths: 0.2, uncheckedRun: 0.2},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			counts := make(map[string]int)
			for seed := range *historyCount {
				h := randomHistory{&world{}, options, t, rand.New(rand.NewPCG(seed, 0)), counts}
				if seed%3 > 0 {
					h.jobID = "job"
				}
				h.addTrace("seed %d", seed)
				for round := 0; round < 8 && h.class == ""; round++ {
					h.runRound()
				}
				// With IDs from the first import on, everything is decidable.
				if counts[cmp.Or(h.class, "correct histories")]++; h.class == classError || h.class != "" && options.id == 1 {
					t.Fatal(h.formatTrace())
				}
				counts["saved rows"] += len(h.records)
			}
			t.Log(counts)
			// A rule that refuses everything has no wrong verdict either.
			require.Greater(t, counts["saved rows"], int(*historyCount))
			require.Positive(t, counts["reruns"])
			require.Positive(t, counts["resumes"])
			if options.id < 1 {
				require.Positive(t, counts["advised rollbacks"])
			}
		})
	}
}

func (h *randomHistory) draw(probability float64) bool { return h.random.Float64() < probability }

func drawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (h *randomHistory) changeFiles() {
	freePaths := h.listFreePaths([]string{"/a/p", "/a/q", "/a/r", "/b/p", "/b/q", "/b/r", "/c/p", "/c/q", "/c/r"})
	content := drawElement(h.random, []string{"A", "A", "B", fmt.Sprint("C", h.random.Uint32())})
	if h.draw(h.emptyFile) {
		content = ""
	}
	kind, index := drawElement(h.random, []string{"create", "create", "move", "move", "edit", "delete", "add ID"}), h.random.IntN(max(len(h.files), 1))
	switch {
	case len(h.files) == 0 || kind == "create" && len(freePaths) > 0:
		h.createFile(drawElement(h.random, freePaths), content, h.draw(h.id))
	case kind == "move" && len(freePaths) > 0:
		h.files[index].path = drawElement(h.random, freePaths)
	case kind == "edit" && content != h.files[index].content:
		h.files[index].edit(content)
	case kind == "delete":
		h.files = slices.Delete(h.files, index, index+1)
	case kind == "add ID" && h.id > 0:
		h.files[index].hasID = true
	}
}

func (h *randomHistory) drawList(isUnchecked bool) ([]*logicalFile, []Row) {
	files := slices.SortedFunc(slices.Values(h.files), func(a, b *logicalFile) int { return cmp.Compare(a.path, b.path) })
	if h.draw(0.5) {
		h.random.Shuffle(len(files), func(i, j int) { files[i], files[j] = files[j], files[i] })
		files = files[:1+h.random.IntN(len(files))]
	}
	l := listing{hasIDs: h.id == 1 || h.draw(0.85), omitsPaths: h.draw(h.omittedPaths), isCorrection: !isUnchecked && h.draw(0.6)}
	if h.draw(0.15) {
		l.mountPoint = "/mnt"
	}
	return files, l.makeRows(files)
}

// answerAmbiguities changes each ambiguous row as a user would who knows the files.
func (h *randomHistory) answerAmbiguities(run []*step) (rows []Row) {
	for _, s := range run {
		row := s.row
		if expected := h.getExpectedState(s.file, row); s.verdict.State == StateAmbiguous {
			row.Assumption = map[State]Assumption{StateDuplicate: AssumeSaved, StateSave: AssumeNew}[expected]
			if expected == StateDuplicate && s.verdict.HasSameName && s.verdict.Record.Offset == s.file.savedOffset && h.draw(0.5) {
				row.Assumption = AssumeSavedIfSameName
			} else if expected == StateSave && row.IsCorrection {
				row.CorrectsOffset = new(s.file.savedOffset)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// followAdvice applies, to one ambiguous row at a time, the override that `sidelog import` prints for "the refused files are the saved ones".
// If the refusal names a record of the row's own file, the row must then be a duplicate or the successor of a current version.
// A correction of the file that it matches must be saved, whichever record the refusal names.
func (h *randomHistory) followAdvice(files []*logicalFile, rows []Row) {
	for index, verdict := range Decide(List{JobID: h.jobID, Rows: rows}, h.records) {
		if h.jobID == "" || verdict.State != StateAmbiguous {
			continue
		}
		isCorrectedInPlace := rows[index].IsCorrection && newHistory(h.jobID, h.records).matchRow(&rows[index], true) != nil
		if !isCorrectedInPlace && h.owners[verdict.Record.Offset] != files[index].number {
			continue
		}
		advisedRows := slices.Clone(rows)
		switch row := &advisedRows[index]; {
		case verdict.IsMatchedCorrection:
			row.Assumption = AssumeNew
		case !verdict.MayBeNextVersion():
			row.Assumption = AssumeSaved
		case verdict.HasPredecessor:
			row.CorrectsOffset = &verdict.Record.Offset
		default:
			continue
		}
		result := Decide(List{JobID: h.jobID, Rows: advisedRows}, h.records)[index]
		if result.IsRefusal() || isCorrectedInPlace && result.State != StateSave || result.Record == nil || slices.ContainsFunc(h.records[result.Record.Offset+1:], func(later Record) bool {
			return h.getOriginalOffset(later.Offset) == result.OriginalOffset
		}) {
			h.t.Fatalf("%s\nthe advice for %s of file %d gives %s, expected a duplicate or the successor of a current version",
				h.formatTrace(), formatVerdicts(verdict), files[index].number, formatVerdicts(result))
		}
		if result.State == StateSave && slices.ContainsFunc(h.records, func(earlier Record) bool {
			return h.getOriginalOffset(earlier.Offset) == result.OriginalOffset && slices.Equal(earlier.Digest, result.Digest)
		}) {
			h.counts["advised rollbacks"]++
		}
	}
}

// decide also checks that the records which an importer fetches give the verdicts of all records.
func (h *randomHistory) decide(rows []Row) []State {
	list := List{JobID: h.jobID, Rows: rows}
	states := listStates(Decide(list, h.records))
	if fetched := listStates(Decide(list, h.selectRecords(list))); !slices.Equal(states, fetched) {
		h.t.Fatalf("%s\nall records give %v, and the fetched ones %v", h.formatTrace(), states, fetched)
	}
	return states
}

func (h *randomHistory) runRound() {
	for range h.random.IntN(4) {
		h.changeFiles()
	}
	if len(h.files) == 0 {
		return
	}
	if h.draw(h.uncheckedRun) {
		h.runSteps(h.planUncheckedRun(h.drawList(true)))
		return
	}
	files, rows := h.drawList(false)
	h.followAdvice(files, rows)
	rows = h.answerAmbiguities(h.planRun(files, rows, nil, false))
	run := h.planRun(files, rows, nil, h.draw(0.3))
	switch h.random.IntN(4) {
	case 0:
		otherFiles, otherRows := h.drawList(false)
		h.runConcurrently(run, h.planRun(otherFiles, otherRows, nil, h.draw(0.3)))
	case 1:
		h.resume(run, rows, h.runSteps(run[:h.random.IntN(len(run))]))
	default:
		if len(h.runSteps(run)) < len(run) {
			return
		}
		if h.counts["reruns"]++; slices.Contains(h.decide(rows), StateSave) {
			h.t.Fatalf("%s\nan immediate rerun saves a file: %v", h.formatTrace(), h.decide(rows))
		}
	}
}

func (h *randomHistory) runConcurrently(runs ...[]*step) {
	for len(runs) > 0 {
		index := h.random.IntN(len(runs))
		if run := runs[index]; len(h.runSteps(run[:1])) == 1 && len(run) > 1 {
			runs[index] = run[1:]
		} else {
			runs = slices.Delete(runs, index, index+1)
		}
	}
}

// resume imports the rows that remain after the first ones have ended with verdicts.
func (h *randomHistory) resume(interrupted []*step, rows []Row, verdicts []Verdict) {
	if h.class != "" {
		return
	}
	var remainingFiles []*logicalFile
	var remainingRows []Row
	var savedOffsets []OffsetRange
	var expected, actual []State
	for index, state := range h.decide(rows) {
		if index < len(verdicts) && (verdicts[index].CanBeOmitted || verdicts[index].State == StateSave) {
			savedOffsets = append(savedOffsets, OffsetRange{verdicts[index].Record.Offset, verdicts[index].Record.Offset})
		} else {
			remainingFiles, remainingRows, expected = append(remainingFiles, interrupted[index].file), append(remainingRows, rows[index]), append(expected, state)
		}
	}
	run := h.planRun(remainingFiles, remainingRows, savedOffsets, false)
	for _, s := range run {
		actual, s.run = append(actual, s.verdict.State), slices.Concat(interrupted, run)
	}
	if h.counts["resumes"]++; !slices.Equal(expected, actual) {
		h.t.Fatalf("%s\nthe full list gives %v", h.formatTrace(), expected)
	}
	h.runSteps(run)
}
