package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devcluster"
)

func TestImportListing(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"ParentOfLink": testImportParentOfLink,
		"LexicalOrder": testImportLexicalOrder,
	})
}

func testImportParentOfLink(f importFixture) {
	f.writeFiles("data/p=X", "data/q=X", "more/r=X", "night/data/p=A", "night/data/q=B", "night/more/r=C")
	f.writeManifest("night/manifests/manifest.csv", "../data/p", "../data")
	require.NoError(f.t, os.Symlink("night/manifests", filepath.Join(f.root, "latest")))
	f.run("import", "--job-id=j", "--manifest", f.root+"/latest/manifest.csv")
	f.requireLog("AB")
	f.requireImport("latest/../more --job-id=j", "ABC")
	f.requireManifestRefusal(`no such file`, "ABC", "absent/../more/r")
	require.Zero(f.t, runJSON[jobOutput](f.shell, append([]string{"import-status"}, f.writeManifest("manifest.csv", "more/r")...)...).SavedCount)
}

func testImportLexicalOrder(f importFixture) {
	f.writeFiles("in/hour-1-retry/p=A", "in/hour-1.p=B", "in/hour-1/p=C", "in/hour-10/p=D")
	f.requireImport("in", "ABCD")
}
