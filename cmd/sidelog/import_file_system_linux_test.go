package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/sourceid"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

func TestImportOfEqualInodesOnTwoFileSystems(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
	for name, test := range map[string]func(importFixture){
		"OneList":           testImportEqualInodesInOneList,
		"ResumedList":       testImportEqualInodesInResumedList,
		"DeletedFile":       testImportEqualInodeOfDeletedFile,
		"UnmountedDisk":     testImportEqualInodeOfUnmountedDisk,
		"ClonedDisk":        testImportEqualInodeOfClonedDisk,
		"OtherBytes":        testImportEqualInodesWithOtherBytes,
		"OtherMountPoint":   testImportAtOtherMountPoint,
		"UnreadableFile":    testImportStatusOfUnreadableFile,
		"UnreadableOnXFS":   testImportStatusInUnreadableXFSDirectory,
		"CloneWithNewUUID":  testImportFromCloneWithNewUUID,
		"MoveAfterIDChange": testImportMoveAfterIDChange,
		"AddedID":           testImportAddedIDBesideEqualInode,
	} {
		t.Run(name, func(t *testing.T) {
			f := newImportFixture(t, sh, 10)
			f.mountEqualDisks()
			test(f)
		})
	}
}

// mountEqualDisks mounts disk1 and disk2, whose files p and q differ in no inode number or time. p is A on both, and q is B on disk1 and C on disk2.
// The image clone equals that of disk1, UUID included. The files have mode 0.
func (f importFixture) mountEqualDisks() {
	f.writeFiles("template/p=A", "template/q=B")
	f.runMountScript(`chmod 0 template/* && truncate -s 4M image1 && mkfs.ext4 -q -I 256 -d template image1 && cp image1 clone`)
	image, err := os.ReadFile(filepath.Join(f.root, "image1"))
	require.NoError(f.t, err)
	writeFile(f.t, f.root, "image2", string(bytes.ReplaceAll(image, bytes.Repeat([]byte("B"), f.sizeBytes), bytes.Repeat([]byte("C"), f.sizeBytes))))
	f.t.Cleanup(func() {
		for _, name := range []string{"disk1", "disk2", "moved"} {
			_ = exec.Command("umount", "--lazy", filepath.Join(f.root, name)).Run() // Not all of them are mounted.
		}
	})
	f.runMountScript(`tune2fs -U random image2 && mkdir disk1 disk2 moved && mount -o loop image1 disk1 && mount -o loop image2 disk2`)
	first, firstError := sourceid.IdentifyFile(filepath.Join(f.root, "disk1/q"))
	second, secondError := sourceid.IdentifyFile(filepath.Join(f.root, "disk2/q"))
	require.NoError(f.t, firstError)
	require.NoError(f.t, secondError)
	require.Equal(f.t, first, second)
}

func (f importFixture) runMountScript(script string) {
	command := exec.CommandContext(f.t.Context(), "sh", "-c", script)
	command.Dir = f.root
	if output, err := command.CombinedOutput(); err != nil {
		devtest.SkipUnlessCI(f.t, "cannot run %q: %v: %s", script, err, output)
	}
}

func testImportEqualInodesInOneList(f importFixture) {
	for range 2 {
		f.requireManifestImport("AA", "disk1/p", "disk2/p")
	}
	f.requireStates("0 1", "manifest.csv", "disk1/p", "disk2/p")
	f.rename("disk1/p", "disk1/renamed")
	f.requireManifestRefusal(`renamed.*ambiguous.*offset 0`, "AA", "disk1/renamed")
}

func testImportEqualInodesInResumedList(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.requireStates("unknown", "manifest.csv", "disk2/p")
	f.requireManifestRefusal("ambiguous", "A", "disk2/p")
	f.requireManifestImport("AA", "disk1/p", "disk2/p")
}

// The same evidence results from a renamed file on a clone with a new UUID.
func testImportEqualInodeOfDeletedFile(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.remove("disk1/p")
	f.rename("disk2/p", "disk2/other")
	for range 2 {
		f.requireManifestRefusal(`other.*ambiguous.*offset 0`, "A", "disk2/other")
	}
	f.rename("disk2/q", "disk2/new")
	f.requireManifestImport("AB", "disk1/q")
	f.remove("disk1/q")
	f.requireManifestImport("ABC", "disk2/new")
}

// The same evidence results from a file system whose ID has changed.
func testImportEqualInodeOfUnmountedDisk(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.runMountScript(`umount --lazy disk1`)
	f.rename("disk2/p", "disk2/other")
	f.requireManifestRefusal("ambiguous", "A", "disk2/other")
}

func testImportEqualInodeOfClonedDisk(f importFixture) {
	f.runMountScript(`mount -o loop clone moved`)
	f.rename("moved/p", "moved/other")
	f.requireManifestImport("A", "disk1/p")
	f.remove("disk1/p")
	f.requireManifestRefusal("ambiguous", "A", "moved/other")
	f.runMountScript(`umount --lazy disk1`)
	var violation error
	if files := runJSONLines[fileOutput](f.shell, append([]string{"import-status", "--list"}, f.writeManifest("manifest.csv", "moved/other")...)...); files[0].Offset != nil {
		violation = errors.New("the file of the clone has the record of the file of disk1")
	}
	knownbug.ExpectFailure(f.t, "Two file systems with one ID count as one once the first is unmounted", violation)
}

func testImportEqualInodesWithOtherBytes(f importFixture) {
	f.requireManifestImport("B", "disk1/q x")
	f.requireStates("conflict", "manifest.csv", "disk2/q x")
	f.requireStates("unknown", "manifest.csv", "disk2/q")
	f.requireManifestImport("BC", "disk1/q x", "disk2/q")
	f.rename("disk1/q", "disk1/renamed")
	f.requireManifestRefusal(`renamed.*ambiguous.*offset 0`, "BC", "disk1/renamed")
}

func testImportAtOtherMountPoint(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.runMountScript(`mount --bind disk1 moved`)
	f.requireStates("0", "manifest.csv", "moved/p")
	f.runMountScript(`umount --lazy disk1`)
	f.rename("moved/p", "moved/renamed")
	f.requireStates("0", "manifest.csv", "moved/renamed")
	f.requireManifestImport("A", "moved/renamed")
}

// dropReadCapabilities returns a fixture whose commands are subject to file modes, although they run as root.
func (f importFixture) dropReadCapabilities() importFixture {
	const prefix = "setpriv --bounding-set=-dac_override,-dac_read_search --inh-caps=-all"
	// A child process writes the script, because a concurrent fork would inherit the descriptor and cause ETXTBSY.
	f.runMountScript(fmt.Sprintf(`%[1]s true && ! %[1]s cat disk2/q && printf '#!/bin/sh\nexec %[1]s "%[2]s" "$@"\n' > restricted && chmod +x restricted`, prefix, devtest.GetBinary(f.t)))
	f.binary = filepath.Join(f.root, "restricted")
	return f
}

// changeFileSystemID gives disk1/p another file system ID, and keeps its inode number and times.
func (f importFixture) changeFileSystemID() {
	f.runMountScript(`umount --lazy disk1 && mount --bind disk2 disk1`)
}

func testImportStatusOfUnreadableFile(f importFixture) {
	restricted := f.dropReadCapabilities()
	f.requireManifestImport("AB", "disk1/p", "disk1/q x")
	restricted.requireStates("0 unknown", "manifest.csv", "disk1/p", "disk2/q x")
	f.changeFileSystemID()
	restricted.requireStates("0", "manifest.csv", "disk1/p")
	f.writeFiles("disk1/p=D")
	restricted.requireStates("unknown", "manifest.csv", "disk1/p")
}

func testImportStatusInUnreadableXFSDirectory(f importFixture) {
	restricted := f.dropReadCapabilities()
	f.runMountScript(`truncate -s 320M xfs && mkfs.xfs -q xfs && mount -o loop xfs moved`)
	f.writeFiles("moved/a/b/p=A")
	f.runMountScript(`chmod 0 moved/a/b/p && chmod 111 moved/a/b moved/a`)
	f.requireManifestImport("A", "moved/a/b/p")
	restricted.requireStates("0", "manifest.csv", "moved/a/b/p")
	f.rename("moved/a", "moved/done")
	restricted.requireStates("0", "manifest.csv", "moved/done/b/p")
}

func testImportFromCloneWithNewUUID(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.rename("disk1/p", "disk1/done")
	f.requireManifestImport("A", "disk1/done")
	f.rename("disk2/p", "disk2/done")
	f.requireManifestRefusal(`done.*ambiguous.*offset 0`, "A", "disk2/done")
}

func testImportMoveAfterIDChange(f importFixture) {
	f.requireManifestImport("A", "disk1/p")
	f.changeFileSystemID()
	f.requireManifestImport("A", "disk1/p")
	f.rename("disk1/p", "disk1/done")
	_, stderr, violation := f.tryRun(append([]string{"import"}, f.writeManifest("manifest.csv", "disk1/done")...)...)
	if violation != nil {
		require.Regexp(f.t, `done.*ambiguous.*offset 0`, stderr)
	}
	f.requireLog("A")
	knownbug.ExpectFailure(f.t, "A moved file is ambiguous after its file system's ID has changed", violation)
}

func testImportAddedIDBesideEqualInode(f importFixture) {
	f.requireManifestImport("B", "disk1/q")
	f.requireManifestImport("BC", "disk2/q y")
	f.rename("disk1/q", "disk1/done")
	_, _, _ = f.tryRun(append([]string{"import"}, f.writeManifest("manifest.csv", "disk1/done x")...)...) // A refusal would be no violation.
	f.requireKnownLog("A renamed file that gains an `id` can be saved again", "BC", "BCB")
}
