package importer

import (
	"testing"

	"github.com/milvale/sidelog/api"
)

func makeStoredRecord(offset uint64, filePath, content string, change func(*api.ImportFile)) Record {
	row := makeRow(filePath, content)
	file := makeImportFile(row)
	change(file)
	return ReadRecord(offset, row.Digest, file)
}

func TestRecordsOfClusterVersion1(t *testing.T) {
	var records []Record
	for offset, file := range []*api.ImportFile{{Name: []byte("p")}, {Name: []byte("p"), Copy: 1}, {Name: []byte("b/p")}} {
		file.SharesName = true
		records = append(records, ReadRecord(uint64(offset), api.ComputeDigest([]byte("A")), file))
	}
	runScripts(t, records, map[string]string{
		"OneRowForEachKey": "/a/p=A, /a/b/p=A name=b/p, /c/p=A, /d/p=A, /e/p=B -> duplicate@0, duplicate@2, duplicate@1, save, save",
		"EndOfPath":        "/a/b/p=A name=a/b/p -> ambiguous:bytes@1; /a/b/p=A name=a/b/p skip -> duplicate@1",
		"AddedID":          "/a/p=A id=x, /c/p=A -> duplicate@1, duplicate@0; /e/q=A id=x -> duplicate@1",
		"OtherBytes":       "/a/p=B",
	})
}

func TestCorrectionsOfEarlierClusterVersions(t *testing.T) {
	original := makeStoredRecord(0, "/a/p", "A", func(*api.ImportFile) {})
	correction := makeStoredRecord(1, "/b/p", "B", func(f *api.ImportFile) { f.CorrectsOffset = new(uint64(0)) })
	for name, test := range map[string]struct {
		change func(*api.ImportFile)
		script string
	}{
		"Version3": {func(f *api.ImportFile) { f.CorrectsOffset = new(uint64(1)) }, "/a/p=A -> conflict:changed@2; /a/p=C -> duplicate@2"},
		// Cluster version 4 took the offset of an earlier correction as the original one.
		"Version4":  {func(f *api.ImportFile) { f.RunId, f.OriginalOffset = 7, new(uint64(1)) }, "/a/p=A -> conflict:changed@2"},
		"OtherFile": {func(f *api.ImportFile) { f.RunId, f.CorrectsOffset = 7, new(uint64(1)) }, "/b/p=B, /c/p=C -> duplicate@1, duplicate@2"},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, &testLog{jobID: "job", records: []Record{original, correction, makeStoredRecord(2, "/c/p", "C", test.change)}}, test.script)
		})
	}
}

func TestAddedIDIsMergedWithItsRecord(t *testing.T) {
	saved := makeStoredRecord(0, "/a/p", "A", func(*api.ImportFile) {})
	added := makeStoredRecord(0, "/a/p", "A", func(f *api.ImportFile) { f.Name, f.NameIsId = []byte("x"), true })
	for _, records := range [][]Record{{saved, added, saved}, {added, saved}} {
		runScript(t, &testLog{jobID: "job", records: records}, "check /b/q=A id=x -> duplicate@0; check /a/p=A id=y; check /b/p=B -> ambiguous:name@0")
	}
}
