package importer

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
)

func TestCommitAfterConcurrentRun(t *testing.T) {
	for name, test := range map[string]struct{ jobID, before, row, meanwhile, expected string }{
		"SameFile":       {"job", "", "/a/p=A", "/a/p=A", "duplicate@0"},
		"OtherBytes":     {"job", "", "/a/p=A", "/a/p=B", "conflict:changed@0"},
		"OtherVersion":   {"", "/a/p=A", "/a/p=B", "/a/p=C", "ambiguous:unchecked@1"},
		"TwoCorrections": {"job", "/a/p=A", "/a/p=B correct", "/a/p=C correct", "conflict:changed@1"},
		"EqualBytes":     {"", "", "/a/p=A", "/a/q=A", "ambiguous:unchecked@0"},
		"EqualName":      {"job", "", "/a/p=A", "/b/p=B", "ambiguous:unchecked@0"},
		"CheckedRecord":  {"job", "/b/p=A", "/a/p=A new", "/a/q=B", "save"},
		"EmptyFile":      {"job", "", "/a/p=", "/a/q=", "save"},
	} {
		t.Run(name, func(t *testing.T) {
			log, rows := &testLog{jobID: test.jobID}, parseRows(t, test.row)
			if test.before != "" {
				runScript(t, log, test.before)
			}
			request := log.makeRequest(rows[0], Decide(List{JobID: log.jobID, Rows: rows}, log.records)[0], uint64(len(log.records)), 99)
			runScript(t, log, test.meanwhile)
			require.Equal(t, test.expected, formatVerdicts(log.commit(request)))
			if test.expected == "save" {
				require.Equal(t, StateDuplicate, log.commit(request).State, "a retry")
			}
		})
	}
}

func TestCommitWithUncheckedDigest(t *testing.T) {
	log := &testLog{jobID: "job"}
	runScript(t, log, "/a/p=A")
	for content, expected := range map[string]string{"A": "ambiguous:unchecked@0", "B": "save"} {
		request := log.makeRequest(makeRow("/b/p", content), Verdict{}, 1, 99)
		request.HasUncheckedDigest = true
		require.Equal(t, expected, formatVerdicts(DecideCommit(request, log.records)))
	}
}

func TestCommitRefusesCorrectionOfLostRecord(t *testing.T) {
	log := &testLog{jobID: "job"}
	request := log.makeRequest(makeRow("/a/p", "B"), Verdict{Record: &Record{Offset: 3}}, 4, 99)
	require.Equal(t, "conflict:invalid-offset", formatVerdicts(log.commit(request)))
}

func TestDuplicateWithOtherMetadata(t *testing.T) {
	row := makeRow("/a/p", "A")
	record := ReadRecord(0, row.Digest, makeImportFile(row))
	record.MetadataHash = 1
	for metadataHash, expected := range map[uint64]string{1: "duplicate@0", 3: "conflict:metadata@0"} {
		require.Equal(t, expected, formatVerdicts(DecideCommit(Request{File: makeImportFile(row), Digest: row.Digest, MetadataHash: metadataHash}, []Record{record})))
	}
}

func TestRequestsWithoutCheckedOffset(t *testing.T) {
	// These words set the fields that stand for the list.
	setters := map[string]func(*api.ImportFile){
		" shared":  func(f *api.ImportFile) { f.SharesName = true },
		" copy=1":  func(f *api.ImportFile) { f.Copy = 1 },
		" alias=p": func(f *api.ImportFile) { f.Aliases = [][]byte{[]byte("p")} },
	}
	for name, test := range map[string]struct{ jobID, script string }{
		"Rerun":            {"job", "p=A; p=A -> duplicate@0; /a/p=A -> duplicate@0; p=B -> conflict:changed@0"},
		"Moved":            {"job", "/a/p=A; /b/p=A -> ambiguous:bytes@0; /b/p=B -> conflict:changed@0"},
		"Renamed":          {"job", "/a/p=A; /a/q=A"},
		"Alias":            {"", "/a/p=A; /b/p=A name=b/p alias=p -> ambiguous:bytes@0"},
		"Copy":             {"job", "/a/p=A shared; /b/p=A shared copy=1; /c/p=A shared copy=1 -> ambiguous:bytes@1; /c/p=B shared"},
		"KeyAlone":         {"job", "p=A shared copy=1; p=A shared; p=B shared; p=A shared -> duplicate@1; p=A copy=1 -> duplicate@0"},
		"Correction":       {"job", "/a/p=A; /b/p=B corrects=0; /b/p=B corrects=0 -> duplicate@1; /c/p=A -> conflict:changed@1; /c/p=A corrects=1"},
		"StaleCorrection":  {"job", "p=A; p=B corrects=0; p=C corrects=0 -> conflict:changed@1"},
		"SharedCorrection": {"job", "/a/p=A; /b/p=B shared corrects=0; /a/p=A shared -> duplicate@0"},
		"EarlierBytes":     {"", "p=A; p=B; p=A -> ambiguous:bytes@0"},
		"IDs":              {"job", "/a/p=A id=x; /a/p=A id=y; /b/q=A id=x -> duplicate@0; /b/q=B id=x -> conflict:changed@0"},
		"WithoutDigest":    {"job", "/a/p=A sha256; /b/p=B unread -> needs digest; /a/p=A sha256 unread -> duplicate@0"},
	} {
		t.Run(name, func(t *testing.T) {
			log := &testLog{jobID: test.jobID}
			for line := range strings.SplitSeq(test.script, ";") {
				text, expected, hasExpected := strings.Cut(line, " -> ")
				if !hasExpected {
					expected = "save"
				}
				for word := range setters {
					text = strings.ReplaceAll(text, word, "")
				}
				row := parseRows(t, text)[0]
				file := makeImportFile(row)
				file.CorrectsOffset = row.CorrectsOffset
				for word, set := range setters {
					if strings.Contains(line, word) {
						set(file)
					}
				}
				require.Equal(t, expected, formatVerdicts(log.commit(Request{JobID: log.jobID, File: file, Digest: row.Digest})), line)
			}
		})
	}
}
