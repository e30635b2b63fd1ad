package importer

import (
	"crypto/sha256"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/slow"
)

// parseRows reads rows such as "/a/p=CONTENT id=x correct", separated by commas. A name without a leading slash has no path.
func parseRows(t *testing.T, text string) (rows []Row) {
	for field := range strings.SplitSeq(text, ",") {
		words := strings.Fields(field)
		location, content, _ := strings.Cut(words[0], "=")
		row := makeRow(location, content)
		if !path.IsAbs(location) {
			row.Path = ""
		}
		for _, word := range words[1:] {
			key, value, _ := strings.Cut(word, "=")
			number, _ := strconv.ParseUint(value, 10, 64)
			switch key {
			case "id":
				row = row.withID(value)
			case "name":
				row.Name = value
			case "link":
				row.ListedPath = value
			case "correct":
				row.IsCorrection = true
			case "corrects":
				row.CorrectsOffset = &number
			case "new", "saved", "skip":
				row.Assumption = map[string]Assumption{"new": AssumeNew, "saved": AssumeSaved, "skip": AssumeSavedIfSameName}[key]
			case "sha256":
				row.SHA256 = new(sha256.Sum256([]byte(content)))[:]
			case "size":
				row.SizeBytes = new(uint64(len(content)))
			case "etag":
				row.SourceVersion = number
			case "unread", "absent":
				row.Digest, row.IsAbsent = nil, key == "absent"
			default:
				t.Fatalf("unknown word %q in %q", word, text)
			}
		}
		rows = append(rows, row)
	}
	return rows
}

// formatVerdicts gives a refusal by its cause, and appends the offset of the record to all but a save.
func formatVerdicts(verdicts ...Verdict) string {
	causes := map[Cause]string{
		CauseChanged: "changed", CauseOtherMetadata: "metadata", CauseRepeatedFile: "repeated-file", CauseRepeatedName: "repeated-name", CauseInvalidOffset: "invalid-offset",
		CauseEqualBytes: "bytes", CauseEqualName: "name", CauseEarlierBytes: "earlier-bytes", CauseSwitchedLink: "link", CauseUncheckedRecord: "unchecked",
	}
	var words []string
	for _, verdict := range verdicts {
		word := verdict.State.String()
		if verdict.IsRefusal() {
			word += ":" + causes[verdict.Cause]
		}
		if verdict.Record != nil && verdict.State != StateSave {
			word += fmt.Sprint("@", verdict.Record.Offset)
		}
		words = append(words, word)
	}
	return strings.Join(words, ", ")
}

// runScript imports the rows of each line, and compares the verdicts with the text after "->", or else requires that all are saved.
// A line that starts with "status" or "check" calls DecideStatus or Decide instead.
func runScript(t *testing.T, log *testLog, script string) {
	for line := range strings.SplitSeq(script, ";") {
		text, expected, hasExpected := strings.Cut(strings.TrimSpace(line), " -> ")
		text, isStatus := strings.CutPrefix(text, "status ")
		text, isCheck := strings.CutPrefix(text, "check ")
		rows := parseRows(t, text)
		if !hasExpected {
			expected = strings.Repeat(", save", len(rows))[2:]
		}
		verdicts := decideList(List{JobID: log.jobID, Rows: rows}, log.records, isStatus)
		if !isStatus && !isCheck {
			verdicts = log.importRows(rows...)
		}
		require.Equal(t, expected, formatVerdicts(verdicts...), "job ID %q: %s", log.jobID, line)
		for index, verdict := range verdicts {
			if verdict.IsRefusal() && verdict.Record != nil {
				require.Contains(t, verdict.DescribeRefusal(log.jobID, &rows[index]), fmt.Sprint("offset ", verdict.Record.Offset))
			}
		}
	}
}

// runScripts runs each script with the job IDs that the end of its name selects, and otherwise with and without one.
func runScripts(t *testing.T, records []Record, scripts map[string]string) {
	for name, script := range scripts {
		t.Run(name, func(t *testing.T) {
			if !strings.HasSuffix(name, "WithoutJob") {
				runScript(t, &testLog{jobID: "job", records: slices.Clone(records)}, script)
			}
			if !strings.HasSuffix(name, "InJob") {
				runScript(t, &testLog{records: slices.Clone(records)}, script)
			}
		})
	}
}

func TestDocumentedCases(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"Rerun":                       "/a/p=A, /a/q=B; /a/p=A, /a/q=B -> duplicate@0, duplicate@1",
		"RerunWithNewFiles":           "/a/p=A; /a/q=B, /a/p=A -> save, duplicate@0",
		"DirectoryThenItsFiles":       "/a/b/p=A name=b/p; /a/b/p=A -> duplicate@0",
		"Moved":                       "/a/p=A; /b/p=A -> ambiguous:bytes@0",
		"Renamed":                     "/a/p=A; /a/q=A -> ambiguous:bytes@0",
		"MovedWithID":                 "/a/p=A id=x; /b/q=A id=x -> duplicate@0",
		"EqualBytesInOneList":         "/a/p=A, /b/p=A, /a/q=A; /a/q=A, /b/p=A, /a/p=A -> duplicate@2, duplicate@1, duplicate@0",
		"EqualBytesBesideSavedFile":   "/a/p=A; /a/q=A, /a/p=A -> save, duplicate@0",
		"EqualBytesWithOtherID":       "/a/p=A id=x; /a/q=A id=y",
		"EqualNamesInOneList":         "/a/p=A, /b/p=B; /c/p=C, /a/p=A, /b/p=B -> save, duplicate@0, duplicate@1",
		"EqualNamesInJob":             "/a/p=A; /b/p=B -> ambiguous:name@0; /b/p=B new",
		"EqualNamesWithoutJob":        "/a/p=A; /b/p=B",
		"EditedInJob":                 "/a/p=A; /a/p=B -> conflict:changed@0; /a/p=B new -> conflict:changed@0",
		"EditedWithoutJob":            "/a/p=A; /a/p=B; /a/p=B -> duplicate@1",
		"CorrectionAndRollbackInJob":  "/a/p=A; /a/p=B correct; /a/p=B correct -> duplicate@1; /a/p=A -> conflict:changed@1; /a/p=A correct",
		"CorrectionByIDInJob":         "/a/p=A id=x; /b/q=B id=x correct; /b/q=B id=x -> duplicate@1; /c/r=A id=x correct",
		"EarlierBytesWithoutJob":      "/a/p=A; /a/p=B; /a/p=A -> ambiguous:bytes@0; /a/p=A skip -> duplicate@0; /a/p=A new; /a/p=A -> duplicate@2",
		"CorrectionElsewhereInJob":    "/a/p=A; /b/p=B correct -> ambiguous:name@0; /b/p=B corrects=0; /b/p=B corrects=0 -> duplicate@1; /a/p=A -> conflict:changed@1",
		"CorrectionAfterMoveInJob":    "/a/p=A; /a/p=B correct; /b/p=A corrects=1; /b/p=B correct",
		"CorrectionOfMovedFileInJob":  "/a/p=A; /b/p=A correct -> ambiguous:bytes@0",
		"SkippedEditedCopyInJob":      "/a/p=A, /a/q=B; /b/p=A skip, /b/q=C skip -> duplicate@0, ambiguous:name@1",
		"AddedOrDroppedID":            "/a/p=A, /a/q=B id=y; /a/p=A id=x, /a/q=B -> duplicate@0, duplicate@1",
		"ChangedID":                   "/a/p=A id=x; /a/p=A id=y; /a/p=A id=x, /a/p=A id=y -> duplicate@0, duplicate@1",
		"ChangedAddedID":              "/a/p=A; /a/p=A id=x -> duplicate@0; /a/p=A id=y",
		"AddedIDOfEditedFileInJob":    "/a/p=A; /a/p=A id=x -> duplicate@0; /b/q=B id=x -> conflict:changed@0",
		"IDAddedAfterMove":            "/a/p=A; /b/p=A id=x -> ambiguous:bytes@0; /b/p=A id=x saved -> duplicate@0; /b/p=A id=x -> ambiguous:bytes@0",
		"EditedAfterDroppedIDInJob":   "/a/p=A id=x; /a/p=B -> ambiguous:name@0",
		"RenamedBesideAbsentRow":      "/a/p=A sha256; /a/p=A sha256 absent, /a/q=A -> duplicate@0, ambiguous:bytes@0",
		"NameOfAbsentRow":             "/a/p=A sha256; /a/p=A sha256 absent, /b/p=B -> duplicate@0, save",
		"TwoRowsForOneFile":           "/a/p=A id=x; /a/p=A, /b/p=A id=x -> conflict:repeated-file@0, conflict:repeated-file@0",
		"RepeatedID":                  "/a/p=A id=x, /a/q=B id=x, /a/x=C -> conflict:repeated-name, conflict:repeated-name, save",
		"RepeatedNameWithoutPath":     "p=A, /a/p=B -> conflict:repeated-name, conflict:repeated-name",
		"WithoutPath":                 "p=A; /a/p=A -> duplicate@0; q=A; /a/r=B; r=B -> duplicate@2",
		"InvalidOffsetInJob":          "/a/p=A id=x; /b/q=B corrects=7 -> conflict:invalid-offset; /b/q=B id=y corrects=0 -> conflict:invalid-offset",
		"RowTakesBytesOfEarlierInJob": "/a/p=A id=x; /b/q=B id=x correct, /a/p=B",
		"SwitchedLink": "/v1/p=A link=/current/p; /v2/p=B link=/current/p new; /v1/p=A -> duplicate@0; /v1/p=A link=/current/p -> ambiguous:link@0;" +
			"/v1/p=A link=/current/p skip -> duplicate@0; /v1/p=A link=/current/p new; /v1/p=A link=/current/p new -> duplicate@2",
	})
}

func TestAssumptions(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"NewOnlyIfAmbiguous":       "/a/p=A; /a/p=A new -> duplicate@0; /a/q=A new",
		"SavedOnlyIfAmbiguous":     "/a/p=A; /a/q=B saved",
		"EqualNamesPairFirst":      "/a/p=A, /a/q=A; /b/r=A saved, /b/q=A saved -> duplicate@0, duplicate@1",
		"OneRowForEachRecord":      "/a/p=A; /b/p=A saved, /b/q=A saved -> duplicate@0, ambiguous:bytes@0",
		"UnnamedRowStaysAmbiguous": "/a/p=A; /b/p=A saved, /b/q=A -> duplicate@0, ambiguous:bytes@0",
		"SkipDecidesOthersAgain":   "/a/p=A; /b/q=A skip, /b/p=A skip, /c/p=B skip -> save, duplicate@0, save",
		"SkipRefusesOtherName":     "/a/p=A; /a/q=A skip -> ambiguous:bytes@0",
		"SkipAcceptsEndOfPath":     "/a/b/p=A name=b/p; /c/b/p=A skip -> duplicate@0",
	})
}

func TestSupersededVersionIsNotSaved(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"MovedInJob": "/a/p=A; /a/p=B correct; /b/p=A skip -> ambiguous:name@1; /b/p=A saved -> ambiguous:name@1; /b/p=A saved correct -> ambiguous:name@1;" +
			"/b/p=A saved corrects=1",
		"RenamedInJob":               "/a/p=A; /a/p=B correct; /b/q=A saved -> ambiguous:earlier-bytes@1; /b/q=A corrects=1",
		"EmptyInJob":                 "/a/p=; /a/p=B correct; /b/p= saved -> ambiguous:name@1",
		"EmptyBesideCorrectionInJob": "/a/p=; /a/p=B correct, /b/p= saved; /a/p=B correct, /b/p= saved -> duplicate@1, duplicate@2",
		"BesideCurrentFileInJob":     "/a/p=A; /a/p=B correct; /a/p=B, /b/p=A saved -> duplicate@1, ambiguous:earlier-bytes@1; /a/p=B, /b/p=A new -> duplicate@1, save",
		"OfAnotherFileInJob":         "/a/p=A, /a/q=C; /a/p=B correct; /a/q=A correct saved -> ambiguous:earlier-bytes@2; /a/q=A correct new",
		"CurrentAgainInJob":          "/a/p=A; /a/p=B correct; /a/r=A corrects=1; /b/p=A -> ambiguous:bytes@2; /b/p=A saved -> duplicate@2",
		"BesideEqualFileInJob":       "/a/p=A, /a/q=A; /a/p=B correct; /b/p=A -> ambiguous:name@2; /b/p=A saved -> duplicate@1; /b/p=A saved corrects=2",
		"OfListedFileInJob":          "/a/p=A, /a/q=A; /a/p=B correct; /a/p=B, /b/p=A -> duplicate@2, ambiguous:bytes@1",
		"EarlierImportsWithoutJob":   "/a/p=A; /a/p=B; /b/p=A saved -> duplicate@0",
	})
}

func TestMatchedCorrectionIsNoDuplicateOfAnotherFile(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"OtherName": "/a/p=A, /a/q=B; /a/q=A correct saved -> ambiguous:bytes@0; /a/q=A correct new; /a/q=A -> duplicate@2",
		"SameName":  "/a/p=A, /b/p=B; /b/p=A correct skip -> ambiguous:bytes@0",
	})
}

func TestEmptyFiles(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"OtherName":            "/a/p=; /a/q=; /a/r= saved; /a/p= -> duplicate@0",
		"SameNameWithoutJob":   "/a/p=; /b/p=",
		"SameNameInJob":        "/a/p=; /b/p= -> ambiguous:bytes@0; /b/p= new",
		"InMovedDirectory":     "/a/p=A, /a/q=; /b/p=A skip, /b/q= skip -> duplicate@0, duplicate@1; /c/p=A saved, /c/q= saved -> duplicate@0, duplicate@1",
		"EmptyAgainWithoutJob": "/a/p=; /a/p=A; /a/p=",
	})
}

func TestRowsWithoutDigest(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"KnownPathOrName": "/a/p=A, /a/q=B; check /a/p=A unread, /b/q=B unread, /a/r=A unread -> needs digest, needs digest, save",
		"ExplainedName":   "/a/p=A; check /a/p=A, /b/p=B unread -> duplicate@0, save",
		"Assumption":      "/a/p=A; check /a/q=A unread saved, /b/p=A unread new -> needs digest, save",
		"SHA256":          "/a/p=A sha256, /a/q=B; check /a/p=A sha256 unread, /a/q=B sha256 unread -> duplicate@0, needs digest",
		"ETag":            "/a/p=A etag=1, /a/q=B etag=1; check /a/p=A etag=1 unread, /a/q=B etag=2 unread, /b/q=B etag=1 unread -> duplicate@0, needs digest, needs digest",
		"ETagAndSHA256":   "/a/p=A etag=1; check /a/p=B etag=1 sha256 unread -> needs digest",
		"Absent":          "/a/p=A; check /a/p=A absent -> needs digest",
	})
}

func TestStatusOfAbsentSources(t *testing.T) {
	runScripts(t, nil, map[string]string{
		"Matched":          "/a/p=A, /a/q=B id=y, /a/r=C id=z; status /a/p=A absent, /b/q=B id=y absent, /a/r=C absent -> duplicate@0, duplicate@1, duplicate@2",
		"Unmatched":        "/a/p=A; status /b/p=A absent, /b/q=A absent -> ambiguous:bytes@0, save",
		"ExplainedName":    "/a/p=A sha256; status /a/p=A sha256 absent, /b/p=A sha256 absent, /c/p=B absent -> duplicate@0, save, save",
		"Skipped":          "/a/p=A size, /b/p=BB size; status /c/p=A size absent skip, /d/p=BB absent skip -> duplicate@0, duplicate@1",
		"SkippedTie":       "/a/p=A size, /b/p=BB size; status /c/p=A size absent skip, /d/p=BB absent skip, /e/p=C absent skip -> duplicate@0, ambiguous:bytes@1, ambiguous:bytes@1",
		"SkippedPathEnds":  "/a/p=A, /a/late/p=B; status /b/p=A absent skip, /b/late/p=B absent skip -> duplicate@0, duplicate@1",
		"SkippedLongerEnd": "/a/late/p=B; status /b/p=A absent skip, /b/late/p=B absent skip -> save, duplicate@0",
		"SkippedOtherSize": "/a/p=A size; status /b/p=BB size absent skip -> ambiguous:name@0",
		"OtherBytesInJob":  "/a/p=A size, /a/q=B sha256; status /a/p=AA size absent, /a/q=C sha256 absent -> conflict:changed@0, conflict:changed@1",
		"Unverifiable":     "/a/p=A, /a/q=B; status /a/p=A size absent, /a/q=B sha256 absent -> needs digest, needs digest",
		"Visible":          "/a/p=A; status /a/p=A unread -> needs digest",
	})
}

func TestRefusalClaimsEqualBytesOnlyIfKnown(t *testing.T) {
	log := &testLog{jobID: "job"}
	log.importRows(parseRows(t, "/a/p=A sha256")...)
	for text, expected := range map[string]string{
		"/b/p=B absent": "its bytes are unknown, and a file with its name was saved at offset 0", "/b/p=A sha256 absent": "equal bytes were saved at offset 0",
	} {
		rows := parseRows(t, text)
		require.Contains(t, DecideStatus(List{JobID: log.jobID, Rows: rows}, log.records)[0].DescribeRefusal(log.jobID, &rows[0]), expected)
	}
}

func TestSavedOffsetsStandForOmittedRows(t *testing.T) {
	log := &testLog{jobID: "job"}
	log.importRows(parseRows(t, "/a/p=A, /b/p=A, /c/p=A")...)
	decide := func(text string, ranges ...OffsetRange) string {
		return formatVerdicts(Decide(List{JobID: log.jobID, Rows: parseRows(t, text), SavedOffsets: ranges}, log.records)...)
	}
	require.Equal(t, "save", decide("/d/p=A", OffsetRange{2, 1 << 63}, OffsetRange{0, 1}, OffsetRange{1, 1}))
	require.Equal(t, "ambiguous:bytes@1", decide("/d/p=A", OffsetRange{0, 0}, OffsetRange{2, 2}))
	require.Equal(t, "conflict:repeated-file@0", decide("/a/p=A", OffsetRange{0, 0}))
}

func TestVerdictTellsCallerWhatToKeep(t *testing.T) {
	log := &testLog{jobID: "job"}
	log.importRows(parseRows(t, "/a/p=A, /a/q=B sha256, /a/r=C, /a/s=D, /a/t=E")...)
	verdicts := log.importRows(parseRows(t, "/a/p=A id=x, /a/q=B sha256 absent, /b/r=C id=y saved, /b/s=D, /b/u=E")...)
	for index, expected := range []Verdict{
		{State: StateDuplicate, CanBeOmitted: true, AddsID: true}, {State: StateDuplicate}, {State: StateDuplicate, IsAssumed: true},
		{State: StateAmbiguous, Cause: CauseEqualBytes, HasSameName: true}, {State: StateAmbiguous, Cause: CauseEqualBytes},
	} {
		expected.Record, expected.OriginalOffset, expected.Digest = &log.records[index], uint64(index), log.records[index].Digest
		require.Equal(t, expected, verdicts[index])
	}
}

func TestPredecessorIsOfferedOnlyIfUnique(t *testing.T) {
	for name, test := range map[string]struct{ saved, listed, expected string }{
		"OtherIsUnchanged":  {"/a/x/p=A, /a/y/p=B", "/b/p=C, /c/p=B", "0 -"},
		"BothAreEdited":     {"/a/x/p=A, /a/y/p=B", "/b/x/p=C, /b/y/p=D", "0 1"},
		"EqualSavedBytes":   {"/a/x/p=A, /a/y/p=A, /a/z/p=B", "/b/p=A, /c/p=A, /d/p=C", "- - 2"},
		"TwoFilesFit":       {"/a/p=A, /b/p=B", "/c/p=C", "-"},
		"TwoRowsFit":        {"/a/p=A", "/b/p=B, /c/p=C", "- -"},
		"LongerEndWins":     {"/a/x/p=A", "/b/y/p=B, /b/z/p=C, /b/x/p=D", "- - 0"},
		"FileIsUnchanged":   {"/a/x/p=A", "/b/x/p=B, /b/y/p=A", "- -"},
		"PathOfFileWithID":  {"/a/p=A id=x, /b/p=B", "/a/p=C", "0"},
		"RowWithAnotherID":  {"/a/p=A id=x, /b/p=B", "/a/p=C id=p", "1"},
		"Rollback":          {"/a/p=A; /a/p=B correct", "/b/p=A", "1"},
		"RenamedRollback":   {"/a/p=A; /a/p=B correct", "/b/q=A", "1"},
		"TwoRollbacksFit":   {"/a/p=A, /a/q=A; /a/p=B correct, /a/q=C correct", "/b/r=A", "-"},
		"NameWinsOverBytes": {"/a/p=A; /a/p=B correct", "/b/q=A, /b/p=C", "- 1"},
		"FileIsInConflict":  {"/a/p=A", "/a/p=B, /b/p=C", "- -"},
		"RowIsMatched":      {"/a/p=A, /a/q=C; /a/p=B correct", "/a/q=A correct", "-"},
		"CurrentIsListed":   {"/a/p=A; /a/p=B correct", "/b/p=A, /c/p=B", "- -"},
	} {
		log := &testLog{jobID: "job"}
		runScript(t, log, test.saved)
		var offsets []string
		for _, verdict := range Decide(List{JobID: "job", Rows: parseRows(t, test.listed)}, log.records) {
			if offsets = append(offsets, "-"); verdict.HasPredecessor {
				offsets[len(offsets)-1] = fmt.Sprint(verdict.Record.Offset)
			}
		}
		require.Equal(t, test.expected, strings.Join(offsets, " "), name)
	}
}

// largeList is a job of 115,000 files, of which the first half is saved.
type largeList struct {
	name                   string
	formatPath, getContent func(index int) string
}

const largeRowCount = 115_000

func listLargeLists() []largeList {
	formatUniqueName := func(index int) string { return fmt.Sprint("/night/part-", index) }
	formatSharedName := func(index int) string { return fmt.Sprint("/night/", index, "/part") }
	getEqualContent := func(int) string { return "A" }
	return []largeList{
		{"Distinct", formatUniqueName, strconv.Itoa}, {"OneName", formatSharedName, strconv.Itoa},
		{"EqualBytes", formatUniqueName, getEqualContent}, {"OneNameAndEqualBytes", formatSharedName, getEqualContent},
	}
}

func (l largeList) build(mountPoint string, assumption Assumption) (list List, records []Record) {
	list.JobID = "job"
	for index := range largeRowCount {
		row := makeRow(l.formatPath(index), l.getContent(index))
		if index < largeRowCount/2 {
			records = append(records, ReadRecord(uint64(index), row.Digest, makeImportFile(row)))
		}
		row.Path, row.Assumption = mountPoint+row.Path, assumption
		list.Rows = append(list.Rows, row)
	}
	return list, records
}

// A quadratic rule would not finish this test.
func TestLargeLists(t *testing.T) {
	slow.SkipIfShort(t)
	for _, large := range listLargeLists() {
		t.Run(large.name, func(t *testing.T) {
			t.Parallel()
			for mountPoint, assumption := range map[string]Assumption{"": AssumeNothing, "/mnt": AssumeSavedIfSameName} {
				isTaken := make(map[uint64]bool)
				for index, verdict := range Decide(large.build(mountPoint, assumption)) {
					if index >= largeRowCount/2 {
						require.Equal(t, StateSave, verdict.State)
					} else if verdict.State == StateDuplicate {
						isTaken[verdict.Record.Offset] = true
					}
				}
				require.Equal(t, largeRowCount/2, len(isTaken))
			}
		})
	}
}

func BenchmarkDecide(b *testing.B) {
	for _, large := range listLargeLists() {
		for name, mountPoint := range map[string]string{"Rerun": "", "Moved": "/mnt"} {
			b.Run(large.name+"/"+name, func(b *testing.B) {
				list, records := large.build(mountPoint, AssumeSavedIfSameName)
				for b.Loop() {
					Decide(list, records)
				}
			})
		}
	}
}
