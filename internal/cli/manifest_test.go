package cli

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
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
	} {
		entries, err := parseManifest(strings.NewReader(content), "/jobs/manifest")
		require.NoError(t, err, name)
		for index := range entries {
			entries[index].origin = ""
		}
		require.Equal(t, []importEntry{{group: "range-1", path: "/data/a b.sst"}, {group: "range-2", path: "/jobs/é #2.sst"}}, entries, name)
	}
}

func TestParseManifestNamesEveryBadLine(t *testing.T) {
	_, err := parseManifest(strings.NewReader("# comment\r\nrange-1\r\n\r\nrange-1 a\r\nbad/name a\r\n"), "m.txt")
	require.ErrorContains(t, err, "m.txt:2: expected GROUP and PATH")
	require.ErrorContains(t, err, `m.txt:5: invalid group name "bad/name"`)

	_, err = parseManifest(strings.NewReader("# nothing\n"), "m.txt")
	require.ErrorContains(t, err, "lists no files")
}

func TestListImportFiles(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "data", "sub"), 0o755))
	for _, name := range []string{"data/b", "data/a", "data/sub/a"} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), nil, 0o644))
	}
	require.NoError(t, os.Symlink("data", filepath.Join(directory, "link")))
	files, err := listImportFiles([]importEntry{{path: filepath.Join(directory, "link")}, {path: filepath.Join(directory, "data/sub/a")}})
	require.NoError(t, err)
	var names []string
	for _, file := range files {
		names = append(names, file.name)
	}
	require.Equal(t, []string{"a", "b", "sub/a", "a"}, names)

	require.NoError(t, syscall.Mkfifo(filepath.Join(directory, "data", "fifo"), 0o644))
	_, err = listImportFiles([]importEntry{{path: directory + "/data", origin: "m:1: "}, {path: t.TempDir(), origin: "m:2: "}})
	require.ErrorContains(t, err, "m:1: "+directory+"/data/fifo is not a regular file")
	require.ErrorContains(t, err, "holds no files")
}
