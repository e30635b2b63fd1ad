package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportKnownIssuesOfMovedFiles(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"RemainingRowAtFormerPath": testImportRemainingRowAtFormerPath,
		"RemainingRowWithHardLink": testImportRemainingRowWithHardLink,
		"CorrectionUnderSavedName": testImportCorrectionUnderSavedName,
	})
}

func testImportRemainingRowAtFormerPath(f importFixture) {
	f.writeFiles("d/p=A")
	f.requireImport("d/p --job-id=j", "A")
	f.rename("d/p", "p")
	f.requireImport("p --job-id=j", "A")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireRefusal("d/p p --job-id=j --keep-going --remaining="+remaining, `no such file`, "A")
	f.writeFiles("d/p=A")
	f.requireRefusal("d/p p --job-id=j", `ambiguous`, "A")
	f.run("import", "--manifest", remaining)
	f.requireKnownLog("A `--remaining` manifest can give a new file the record of a moved file", "AA", "A")
}

func testImportRemainingRowWithHardLink(f importFixture) {
	f.writeFiles("n/d/p=A")
	f.requireImport("n --job-id=j", "A")
	f.writeFiles("n/s/t/p=A")
	f.rename("n/d/p", "n/s/t/q")
	f.requireImport("n/s/t/p --job-id=j", "AA")
	require.NoError(f.t, os.Link(filepath.Join(f.root, "n/s/t/p"), filepath.Join(f.root, "link")))
	f.rename("n/s/t/p", "n/s/q")
	f.requireRefusal("n/s/q n/s/t/q --job-id=j", `ambiguous`, "AA")
	f.rename("n/s/q", "unlisted")
	remaining := filepath.Join(f.t.TempDir(), "remaining.csv")
	f.requireRefusal("n/s/q n/s/t/q --job-id=j --keep-going --remaining="+remaining, `no such file`, "AA")
	f.rename("unlisted", "n/s/q")
	f.run("import", "--manifest", remaining)
	f.requireKnownLog("A `--remaining` manifest can save a moved file with several hard links again", "AA", "AAA")
}

func testImportCorrectionUnderSavedName(f importFixture) {
	f.writeFiles("n/s/p=A")
	f.requireImport("n/s/p --job-id=j", "A")
	f.writeFiles("n/s/p=B")
	f.requireImport("n --job-id=j --correct="+f.root+"/n/s/p", "AB")
	f.rename("n/s/p", "n/p")
	f.run(f.buildArgs("n/p --job-id=j --correct=" + f.root + "/n/p")...)
	f.requireKnownLog("A moved file is in conflict if its new name or path has a record with other bytes", "AB", "ABB")
}
