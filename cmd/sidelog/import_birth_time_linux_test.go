package main

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/sourceid"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestImportWithoutBirthTimes(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	runImportTests(t, sh, map[string]func(importFixture){
		"ReusedInode":       testImportReusedInode,
		"MovedDirectory":    testImportMovedDirectoryWithoutBirthTimes,
		"RenamedAndTouched": testImportRenamedAndTouchedFile,
	})
}

// mountRamfs puts root on a file system with nanosecond timestamps and no birth times.
func (f importFixture) mountRamfs() {
	if err := syscall.Mount("ramfs", f.root, "ramfs", 0, ""); err != nil {
		devtest.SkipUnlessCI(f.t, "cannot mount ramfs: %v", err)
	}
	f.t.Cleanup(func() { require.NoError(f.t, syscall.Unmount(f.root, syscall.MNT_DETACH)) })
}

// resetModificationTime gives the file a fixed modification time, and returns its fingerprint.
func (f importFixture) resetModificationTime(name string) uint64 {
	path := filepath.Join(f.root, name)
	require.NoError(f.t, os.Chtimes(path, time.Time{}, time.Unix(1e9, 0)))
	id, err := sourceid.IdentifyFile(path)
	require.NoError(f.t, err)
	return id.Fingerprint
}

func testImportReusedInode(f importFixture) {
	// An inode of 128 bytes has no birth time, and its other times are whole seconds.
	f.root = devtest.MountVolume(f.t, "ext4", "-I", "128")
	f.writeFiles("p=A")
	fingerprint := f.resetModificationTime("p")
	f.requireManifestImport("A", "p")
	f.remove("p")
	f.writeFiles("q=A")
	require.Equal(f.t, fingerprint, f.resetModificationTime("q"), "the inode was not reused")
	f.requireManifestRefusal("ambiguous", "A", "q")
	f.requireStates("unknown", "manifest.csv", "q")
}

func testImportMovedDirectoryWithoutBirthTimes(f importFixture) {
	f.mountRamfs()
	f.writeFiles("first/p=A")
	f.requireManifestImport("A", "first/p")
	f.rename("first", "second")
	f.requireStates("0", "manifest.csv", "second/p")
	f.requireManifestImport("A", "second/p")
	f.rename("second", "third")
	f.requireManifestImport("A", "third/p=A")
	require.NoError(f.t, os.Chmod(filepath.Join(f.root, "third/p"), 0o400))
	f.requireStates("0", "manifest.csv", "third/p")
	f.requireManifestImport("A", "third/p")
}

func testImportRenamedAndTouchedFile(f importFixture) {
	f.mountRamfs()
	f.writeFiles("p=A")
	f.requireImport("p --job-id=j", "A")
	f.rename("p", "q")
	f.resetModificationTime("q")
	f.run(f.buildArgs("q --job-id=j --skip-ambiguous")...)
	var violation error
	if recordCount := len(runJSONLines[recordOutput](f.shell, "read", f.group)); recordCount > 1 {
		violation = fmt.Errorf("one file has %d records", recordCount)
	}
	knownbug.ExpectFailure(f.t, "Without birth times, a saved file that is renamed and touched is saved again", violation)
}
