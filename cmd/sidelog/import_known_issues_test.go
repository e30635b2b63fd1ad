package main

import (
	"path/filepath"
	"testing"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportKnownIssuesOfMovedFiles(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"RemainingRowAtFormerPath": testImportRemainingRowAtFormerPath,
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
