package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/milvale/sidelog/client"
)

func TestParseManifestVariants(t *testing.T) {
	const clean = "range-1 /data/a b.sst\nrange-2 é #2.sst\n"
	encodeUTF16 := func(endianness unicode.Endianness) string {
		encoded, err := unicode.UTF16(endianness, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(clean, "\n", "\r\n"))
		require.NoError(t, err)
		return encoded
	}
	for name, content := range map[string]string{
		"clean":           clean,
		"CRLF":            strings.ReplaceAll(clean, "\n", "\r\n"),
		"CR":              strings.ReplaceAll(clean, "\n", "\r"),
		"UTF-8 BOM":       "\ufeff" + clean,
		"UTF-16LE":        encodeUTF16(unicode.LittleEndian),
		"UTF-16BE":        encodeUTF16(unicode.BigEndian),
		"comments":        "# nightly\n\n  range-1\t/data/a b.sst  \n \t\n  # second\nrange-2   é #2.sst",
		"quotation marks": "range-1 \"/data/a b.sst\"\n\"range-2\" \"é #2.sst\"\n",
		"CSV":             "\ufeff# nightly\r\ngroup,path\r\nrange-1,/data/a b.sst\r\n,\r\n# second\r\n\"range-2\",\"é #2.sst\"\r\n",
		"semicolons":      "sep=;\n;;\nNote; Path ;GROUP;\n#1; /data/a b.sst ;range-1;\n\"a;\nb\";é #2.sst;range-2",
		"tabs":            "group\tsize\tpath\nrange-1\t\t/data/a b.sst\nrange-2\t\té #2.sst\n",
	} {
		list, err := parseManifest(strings.NewReader(content), "/jobs/manifest")
		require.NoError(t, err, name)
		for index := range list.entries {
			list.entries[index].origin = ""
		}
		require.Equal(t, []importEntry{{group: "range-1", path: "/data/a b.sst"}, {group: "range-2", path: "/jobs/é #2.sst"}}, list.entries, name)
	}
}

func TestParseManifestNamesEveryBadLine(t *testing.T) {
	_, err := parseManifest(strings.NewReader("# comment\r\nrange-1\r\n\r\nrange-1 a\r\nbad/name a\r\n"), "m.txt")
	require.ErrorContains(t, err, "m.txt:2: expected GROUP and PATH")
	require.ErrorContains(t, err, `m.txt:5: invalid group name "bad/name"`)

	_, err = parseManifest(strings.NewReader("# nothing\n"), "m.txt")
	require.ErrorContains(t, err, "lists no files")
}

func TestParseCSVManifestNamesEveryBadRow(t *testing.T) {
	rows := [][2]string{
		{"g,,,,,", "the path is empty"},
		{"g,a,1.2E+07,,,", "invalid size"},
		{"g,a,-1,,,", "invalid size"},
		{"g,a,9223372036854775808,,,", "invalid size"},
		{"g,a,1,abcd,,", "invalid sha256"},
		{"g,a,,,yes,", "invalid assume"},
		{"g,a,,,,,@x", "invalid correction"},
		{"g,a,,,,,,4..2", "invalid saved_offsets"},
		{"g,a,,,,,,0..4x", "invalid saved_offsets"},
		{"g,a,b,1,,,,,x", "the row has 9 fields"},
		{`g,a"b,,,,`, "bare \""},
		{"g,/a,,,,/b", "the path \"/a\" is not below"},
		{",a,,,,", "invalid group name"},
	}
	text := "Group,Path,Size,SHA-256,assume,directory,correction,saved_offsets\n"
	for _, row := range rows {
		text += row[0] + "\n"
	}
	_, err := parseManifest(strings.NewReader(text), "m.csv")
	for index, row := range rows {
		require.ErrorContains(t, err, fmt.Sprintf("m.csv:%d: %s", index+2, row[1]))
	}
	for text, cause := range map[string]string{
		"group,path\n": "lists no files", "group,path,path\n": "column path twice", "g,a\n": "a CSV header", "group,path,job_id\ng,a,j\ng,b,k\n": `job_id "k" differs`,
	} {
		_, err = parseManifest(strings.NewReader(text), "m.csv")
		require.ErrorContains(t, err, cause)
	}
}

func TestSpreadsheetErrorValueIsNoComment(t *testing.T) {
	for _, cell := range []string{"#N/A", "#REF!", "#NAME?", "#DIV/0!", "#NV", "#¡VALOR!"} {
		for _, format := range []string{"group,path\n%s,a\ng,b\n", "group\tpath\r%s\ta\rg\tb\r", "# GROUP PATH\n%s\ta\ng\tb\n"} {
			_, err := parseManifest(strings.NewReader(fmt.Sprintf(format, cell)), "m")
			require.ErrorContains(t, err, fmt.Sprintf("m:2: invalid group name %q", cell), format)
		}
	}
	for _, text := range []string{"group,path\n# a 5\" disk, or two\n#note\ng,b\n", "#GROUP\tPATH\n#g a\n#I/O heavy\ng b\n"} {
		list, err := parseManifest(strings.NewReader(text), "m")
		require.NoError(t, err)
		require.Len(t, list.entries, 1)
	}
}

func TestCorrectionColumn(t *testing.T) {
	for text, expected := range map[string]string{"": "false", "0": "false", "FALSE": "false", "1": "true", "1.0": "true", "True": "true", "@0": "@0", "@1": "@1", "7": "@7", "12.0": "@12"} {
		var actual override
		require.NoError(t, actual.parseCorrection(text), text)
		require.Equal(t, expected, actual.formatCorrection(), text)
	}
}

func TestRemainingManifestKeepsEveryField(t *testing.T) {
	const text = " a,\"b\"\n# c\r\n\r\r\n\n\xff#; \r"
	failed := importEntry{
		group: "g", path: "/in/" + text, directory: "/in", id: text, sizeBytes: new(int64(0)), sha256: bytes.Repeat([]byte{1}, 32), epoch: new(uint64(7)),
		defaultEpoch: new(uint64(6)), override: override{assumption: client.AssumeNew, isCorrection: true, correctsOffset: new(uint64(1))}, includesHidden: true,
	}
	path, saved := filepath.Join(t.TempDir(), "remaining.csv"), importFile{importEntry: importEntry{group: "g", path: "/saved"}}
	flags := &importListFlags{jobID: "night, 1\r", savedOffsets: map[string][]client.OffsetRange{"g": {{First: 4, Last: 9}, {First: 5, Last: 6}}}}
	remaining := newRemainingManifest(path, flags, []importFile{saved, saved, {importEntry: failed}})
	stop := remaining.startUpdates(time.Hour)
	for index, result := range []client.ImportResult{{AppendResult: client.AppendResult{Offset: 3}}, {}, {Err: io.EOF}} {
		remaining.recordResult(index, result)
	}
	require.NoError(t, stop())
	list, err := loadManifest(path)
	require.NoError(t, err)
	failed.origin, failed.savedOffsets = path+":2: ", []client.OffsetRange{{}, {First: 3, Last: 9}}
	require.Equal(t, &manifest{path: path, entries: []importEntry{failed}, jobID: "night, 1\r"}, list)
}

func TestRemainingManifestsOfEarlierReleasesAreRead(t *testing.T) {
	const thirdHeader = "group,path,size,sha256,id,job_id,epoch,directory,copy,default_epoch,correction"
	for _, header := range []string{thirdHeader, thirdHeader + ",relative_path,saved_offsets,include_hidden"} {
		for entryCount, rows := range []string{"", "g,/in/p,,,,j,,/in,2,,false\n"} {
			list, err := parseManifest(strings.NewReader(header+"\n"+rows), "left.csv")
			require.NoError(t, err)
			require.Len(t, list.entries, entryCount)
			require.Empty(t, list.ignoredColumns)
		}
	}
}

// Hosts with different releases share a job, so the assignment is fixed.
func TestShardsPartitionTheGroups(t *testing.T) {
	owners := ""
	for groupIndex := range 12 {
		for index := range uint64(4) {
			if (&shardValue{index, 3}).ownsGroup(fmt.Sprint("range-", groupIndex)) {
				owners += fmt.Sprint(index)
			}
		}
		owners += " "
	}
	require.Equal(t, "2 1 1 03 1 1 2 03 1 1 03 1 ", owners)
	for _, text := range []string{"", "1", "4/3", "0/0", "-1/3", "1/3/3"} {
		require.Error(t, new(shardValue).Set(text), text)
	}
}

func TestListImportFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data", "sub"), 0o755))
	for _, name := range []string{"data/b", "data/a", "data/sub/a"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	require.NoError(t, os.Symlink("data", filepath.Join(directory, "link")))
	listNames := func(entries ...importEntry) (names []string, err error) {
		var lister fileLister
		require.NoError(t, lister.listEntries(t.Context(), entries))
		for _, file := range lister.files {
			if names = append(names, (&client.ImportFile{Path: file.path, Directory: file.directory}).GetName()); file.err != nil {
				err = errors.Join(err, fmt.Errorf("%s%w", file.origin, file.err))
			}
		}
		return names, err
	}
	names, err := listNames(importEntry{path: filepath.Join(directory, "link")}, importEntry{path: filepath.Join(directory, "data/sub/a")})
	require.NoError(t, err)
	require.Equal(t, []string{"a", "b", "sub/a", "a"}, names)

	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "data", "fifo"), 0o644))
	_, err = listNames(importEntry{path: directory + "/data", origin: "m:1: "}, importEntry{path: t.TempDir(), origin: "m:2: "})
	require.ErrorContains(t, err, "m:1: "+directory+"/data/fifo is not a regular file")
	require.ErrorContains(t, err, "holds no files")
}
