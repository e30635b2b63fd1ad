package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportRemainingKeepsInputFiles(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 10)
	f.writeFiles("in/p=A", "in/q=B")
	inputPath, linkPath := filepath.Join(f.root, "in/p"), filepath.Join(f.root, "link")
	require.NoError(t, os.Symlink(inputPath, linkPath))
	expected := readFile(t, inputPath)
	for _, remaining := range []string{inputPath, linkPath} {
		requireUnchanged := func(causePattern string, args []string) {
			f.requireFailure(causePattern, append(args, "--remaining", remaining)...)
			require.Equal(t, expected, readFile(t, inputPath))
		}
		for _, args := range []string{"in/p", "in --keep-going", "link"} {
			requireUnchanged(`is the input file`, f.buildArgs(args))
		}
		requireUnchanged(`is the input file`, append([]string{"import"}, f.writeManifest("manifest.csv", "in/p=A")...))
		requireUnchanged(`unknown flag`, f.buildArgs("in --misspelled"))
	}
	f.requireLog("")

	// A file that is not an input is replaced.
	f.requireImport("in/q --remaining="+inputPath, "B")
	f.run("import", "--manifest", inputPath)

	// A remaining manifest that is listed as a file keeps its rows.
	f.requireRefusal("late --remaining="+inputPath, `no such file`, "B")
	rows := readFile(t, inputPath)
	for _, name := range []string{"in/p", "link"} {
		f.requireRefusal(name+" --remaining="+inputPath, `is the input file`, "B")
		require.Contains(t, readFile(t, inputPath), rows)
	}
}

func TestImportRemainingKeepsInputsOfOtherShardsAndIsNeverImported(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	f := newImportFixture(t, sh, 10)
	f.writeFiles("a=A", "b=B")
	getPath := func(name string) string { return filepath.Join(f.root, name) }
	// The group r4 belongs to shard 0/2, and r1 to shard 1/2.
	require.NoError(t, os.WriteFile(getPath("night.txt"), []byte("r4 a\nr1 b\nr1 late\n"), 0o600))
	shardArgs := []string{"import", "--create", "--manifest", getPath("night.txt"), "--job-id", "job", "--shard", "0/2", "--remaining"}
	for name, causePattern := range map[string]string{"night.txt": `rows of other shards`, "b": `is the input file`} {
		expected := readFile(t, getPath(name))
		f.requireFailure(causePattern, append(shardArgs, getPath(name))...)
		require.Equal(t, expected, readFile(t, getPath(name)))
	}
	f.requireFailure(`is the input file`, append(shardArgs, getPath("late"))...)
	require.NoFileExists(t, getPath("late"))

	require.NoError(t, os.Symlink(getPath("absent"), getPath("link")))
	f.requireFailure(`is the file of --remaining`, f.buildArgs("link --remaining="+getPath("absent"))...)
	f.requireLog("")
}
