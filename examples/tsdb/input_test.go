package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const pipeRows = "cpu,1,1\nmem,1,1\n"

// importRows imports pipeRows from path, which is standard input or a file of writeRows.
func (h *harness) importRows(jobID, path string) string {
	h.input = strings.NewReader(pipeRows)
	defer func() { h.input = nil }()
	return h.run("import", "--job-id", jobID, path)
}

func (h *harness) writeRows(name string) (path string) {
	path = filepath.Join(h.directory, name)
	require.NoError(h.t, os.WriteFile(path, []byte(pipeRows), 0o600))
	return path
}

func (h *harness) checkImportCount(expected int64) {
	h.expected = map[point]int64{{Series: "cpu", Time: 1}: expected, {Series: "mem", Time: 1}: expected}
	h.checkQuery(h.startReplica("a"))
}

func (h *harness) openRoot() *keyRange {
	root, err := openRange(h.ctx, devtest.NewClient(h.t, client.Config{Addresses: h.cluster.Addresses()}), "tsdb", "")
	require.NoError(h.t, err)
	return root
}

func TestInputIDs(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.Symlink("/dev", filepath.Join(directory, "link")))
	t.Chdir(directory)
	for path, expected := range map[string]string{
		"/dev/stdin": pipeID, "/dev/fd/0": pipeID, "/dev/fd/6200": pipeID, "link/stdin": pipeID, "link/../dev/fd/63": pipeID, "stdin": "stdin", "./63": "63",
	} {
		inputs, err := identifyInputs([]string{path})
		require.NoError(t, err)
		require.Equal(t, expected, inputs[0].id, path)
	}
	_, err := identifyInputs([]string{"/dev/fd/62", "/dev/fd/63"})
	require.ErrorContains(t, err, "have the same name")
}

func TestStoreOpensInParentOfLinkTarget(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(directory, "disk", "target"), 0o755))
	require.NoError(t, os.Symlink("disk/target", filepath.Join(directory, "link")))
	s, err := openStore(directory + "/link/../store")
	require.NoError(t, err)
	require.NoError(t, s.db.Close())
	require.DirExists(t, filepath.Join(directory, "disk", "store", "db"))
	require.NoDirExists(t, filepath.Join(directory, "store"))
}

func TestRerunRecognizesAPipeAtEachPath(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	h.importRows("descriptor", "/dev/fd/0")
	h.run("split", "mem")
	h.importRows("stdin", "/dev/stdin")
	for _, rerun := range [][2]string{{"descriptor", "/dev/stdin"}, {"stdin", "/dev/fd/0"}, {"stdin", "/proc/thread-self/fd/0"}} {
		require.NotContains(t, h.importRows(rerun[0], rerun[1]), "duplicate=false", rerun)
	}
	h.checkImportCount(2)
}

func TestPipeIsSavedAfterAFileWithANumericName(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	for range 2 {
		h.importRows("night", h.writeRows("7"))
		h.importRows("night", "/dev/stdin")
	}
	h.checkImportCount(2)
}

func TestConcurrentImportsOfAPipeAtTwoDescriptors(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	root, copyPath := h.openRoot(), h.writeRows("rows.csv")
	var runs errgroup.Group
	for _, path := range []string{"/dev/stdin", "/dev/fd/63"} {
		inputs, err := identifyInputs([]string{path})
		require.NoError(t, err)
		inputs[0].copyPath = copyPath
		require.NoError(t, root.checkNoEarlierPipe(h.ctx, "night", inputs[0]))
		runs.Go(func() error {
			return root.importFiles(h.ctx, "night", inputs, func(string, *keyRange, client.ImportResult) {})
		})
	}
	require.NoError(t, runs.Wait())
	h.checkImportCount(1)
}

func TestRecordsOfAnEarlierReleaseAreNotSavedAgain(t *testing.T) {
	h := newHarness(t, devcluster.Config{})
	h.run("split", "mem")
	root, path := h.openRoot(), h.writeRows("rows.csv")
	children, err := root.waitForChildren(h.ctx)
	require.NoError(t, err)
	// Those releases saved each input under its base name, without an ID. These runs reached only the second range.
	file := client.ImportFile{Group: children[1].group, Path: filepath.Join(h.directory, "rows.sst"), Options: tableOptions}
	_, err = children[1].convertFile(path, file.Path)
	require.NoError(t, err)
	for _, file.Name = range []string{"rows.csv", "stdin", "63"} {
		_, err = root.client.Import(h.ctx, []client.ImportFile{file}, client.ImportOptions{JobID: file.Name})
		require.NoError(t, err)
	}
	h.importRows("rows.csv", path)
	for _, jobID := range []string{"stdin", "63"} {
		h.input = strings.NewReader(pipeRows)
		require.EqualError(t, h.start("import", "--job-id", jobID, "/dev/fd/0").Wait(), "exit status 1")
	}
	h.input, h.expected = nil, map[point]int64{{Series: "cpu", Time: 1}: 1, {Series: "mem", Time: 1}: 3}
	h.checkQuery(h.startReplica("a"))
}
