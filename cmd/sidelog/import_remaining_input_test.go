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
}
