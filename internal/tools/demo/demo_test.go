package demo

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestMain(m *testing.M) { devtest.Main(m) }

func runDemo(t *testing.T, config Config) Result {
	config.Binary, config.Directory, config.SmallRate, config.Output = devtest.GetBinary(t), t.TempDir(), 200, t.Output()
	result, err := Run(t.Context(), config)
	require.NoError(t, err)
	require.Positive(t, result.SmallCount)
	require.Equal(t, 3*(result.ImportBytes+256*result.SmallCount), result.VerifiedBytes)
	entries, err := os.ReadDir(config.Directory)
	require.NoError(t, err)
	require.Empty(t, entries)
	return result
}

func TestDemoImportsGeneratedTables(t *testing.T) {
	result := runDemo(t, Config{GeneratedBytes: 20 << 20})
	require.Equal(t, 2, result.FileCount)
	require.EqualValues(t, 6, result.SideFileCount)
}

func TestDemoImportsEmptySmallAndEqualFiles(t *testing.T) {
	directory := t.TempDir()
	large := filepath.Join(directory, "a large file")
	for path, sizeBytes := range map[string]int{large: 1 << 20, filepath.Join(directory, "b"): 10, filepath.Join(directory, "c"): 0} {
		require.NoError(t, os.WriteFile(path, make([]byte, sizeBytes), 0o600))
	}
	result := runDemo(t, Config{Paths: []string{directory, large}})
	require.Equal(t, 4, result.FileCount)
	require.EqualValues(t, 6, result.SideFileCount)
}

func TestDemoRejectsBadInput(t *testing.T) {
	for expected, config := range map[string]Config{
		"no such file":    {Paths: []string{filepath.Join(t.TempDir(), "missing")}},
		"no regular file": {Paths: []string{t.TempDir()}},
		"the demo needs":  {GeneratedBytes: 1 << 62},
		"positive size":   {},
	} {
		config.Directory, config.Output = t.TempDir(), io.Discard
		_, err := Run(t.Context(), config)
		require.ErrorContains(t, err, expected)
	}
}

func TestPebbleIngestsAGeneratedTable(t *testing.T) {
	directory := t.TempDir()
	files := planTables(directory, 1<<20)
	require.NoError(t, writeTables(t.Context(), files))
	info, err := os.Stat(files[0].path)
	require.NoError(t, err)
	require.Equal(t, info.Size(), files[0].sizeBytes)

	database, err := pebble.Open(filepath.Join(directory, "database"), &pebble.Options{FormatMajorVersion: pebble.FormatNewest})
	require.NoError(t, err)
	defer database.Close()
	require.NoError(t, database.Ingest(t.Context(), []string{files[0].path}))
	iterator, err := database.NewIter(nil)
	require.NoError(t, err)
	defer iterator.Close()
	require.True(t, iterator.First())
	require.True(t, strings.HasPrefix(string(iterator.Key()), "metric-000000/host-000000/"))
}

func TestComparingWriterRejectsOtherBytes(t *testing.T) {
	for _, data := range []string{"abd", "abcd"} {
		_, err := fmt.Fprint(&comparingWriter{expected: io.NewSectionReader(strings.NewReader("abc"), 0, 3)}, data)
		require.Error(t, err, data)
	}
}
