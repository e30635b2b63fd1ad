// Package python_test runs the Python example against a cluster of real processes.
package python_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestMain(m *testing.M) { devtest.Main(m) }

// script is a running Python program. Each line of its output starts with an offset.
type script struct {
	*devcluster.Process
	t     *testing.T
	lines *bufio.Scanner
}

// startScript starts a program that is killed when ctx ends.
func startScript(ctx context.Context, t *testing.T, name string, addresses []string, args ...string) *script {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	command := exec.Command("python3", append([]string{"-B", name, "--addr", strings.Join(addresses, ",")}, args...)...)
	command.Stdout, command.Stderr = writer, t.Output()
	process, err := devcluster.StartProcess(command)
	require.NoError(t, err)
	context.AfterFunc(ctx, func() { _ = process.Kill() })
	t.Cleanup(func() {
		_ = process.Kill()
		_ = reader.Close()
	})
	return &script{Process: process, t: t, lines: bufio.NewScanner(reader)}
}

func (s *script) readLine() string {
	require.True(s.t, s.lines.Scan(), "the program has ended")
	return s.lines.Text()
}

func (s *script) waitForOffset(minOffset int) {
	for offset := -1; offset < minOffset; {
		var err error
		offset, err = strconv.Atoi(strings.Fields(s.readLine())[0])
		require.NoError(s.t, err)
	}
}

func TestEveryRecordArrivesOnceThroughNodeFailures(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	cluster := devtest.StartCluster(t, devcluster.Config{})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	c := devtest.NewClient(t, client.Config{Addresses: cluster.Addresses()})

	const fileCount = 90
	inputDirectory, outputDirectory, random := t.TempDir(), t.TempDir(), rand.NewChaCha8([32]byte{1})
	paths, contents := make([]string, fileCount), make([][]byte, fileCount)
	for i := range paths {
		paths[i], contents[i] = filepath.Join(inputDirectory, fmt.Sprintf("é %d", i)), make([]byte, []int{0, 100, 200 << 10, 300 << 10, 3 << 20}[i%5])
		_, _ = random.Read(contents[i])
		require.NoError(t, os.WriteFile(paths[i], contents[i], 0o644))
	}
	startImporter := func(paths []string) *script {
		return startScript(ctx, t, "import_files.py", cluster.Addresses(), append([]string{"--job-id", "night", "files"}, paths...)...)
	}
	startConsumer := func(addresses []string) *script {
		return startScript(ctx, t, "consume.py", addresses, "--cursor", "copier", "files", outputDirectory)
	}
	require.NoError(t, startImporter(paths[:1]).Wait())
	group, err := c.OpenGroup(ctx, "files")
	require.NoError(t, err)
	findLeader := func() *devcluster.Node {
		status, err := group.GetStatus(ctx, client.ReadOptions{})
		require.NoError(t, err)
		return cluster.FindNode(status.Leader)
	}

	t.Log("killing the leader under both programs")
	leader, consumer := findLeader(), startConsumer(cluster.Addresses())
	consumer.waitForOffset(1)
	importer := startImporter(paths[:40])
	importer.waitForOffset(8)
	require.NoError(t, leader.Kill())
	require.NoError(t, importer.Wait())
	consumer.waitForOffset(40)
	require.NoError(t, leader.Restart(ctx))

	t.Log("killing both programs")
	importer = startImporter(paths[:70])
	consumer.waitForOffset(45)
	require.NoError(t, importer.Kill())
	require.NoError(t, consumer.Kill())
	leader = findLeader()
	consumer = startConsumer(slices.Concat(cluster.Addresses()[leader.Index:], cluster.Addresses()[:leader.Index]))
	resumeOffset, err := strconv.Atoi(consumer.readLine())
	require.NoError(t, err)
	require.GreaterOrEqual(t, resumeOffset, 45)

	t.Log("pausing the leader under the consumer")
	importer = startImporter(paths)
	for i := range paths {
		line := importer.readLine()
		require.Regexp(t, fmt.Sprintf("^%d (saved|duplicate) %%C3%%A9%%20%d$", i, i), line)
		require.True(t, i >= 45 || strings.Contains(line, "duplicate"), line)
		if i == 75 {
			require.NoError(t, leader.Pause())
		}
	}
	require.NoError(t, importer.Wait())
	status, err := group.Seal(ctx, 0)
	require.NoError(t, err)
	require.EqualValues(t, fileCount, status.NextOffset)
	consumer.waitForOffset(fileCount)
	require.NoError(t, consumer.Wait())

	outputs, err := os.ReadDir(outputDirectory)
	require.NoError(t, err)
	require.Len(t, outputs, fileCount)
	for offset, expected := range contents {
		actual, err := os.ReadFile(filepath.Join(outputDirectory, fmt.Sprintf("%020d", offset)))
		require.NoError(t, err)
		require.True(t, bytes.Equal(expected, actual), "record %d differs", offset)
	}
	require.NoError(t, os.WriteFile(paths[1], []byte("changed"), 0o644))
	require.EqualError(t, startImporter(paths[1:2]).Wait(), "exit status 1")
	if runtime.GOOS == "linux" {
		writer, err := os.OpenFile(paths[2], os.O_WRONLY, 0)
		require.NoError(t, err)
		defer writer.Close()
		require.EqualError(t, startImporter(paths[2:3]).Wait(), "exit status 1", "a file that is open for writing must be refused")
	}
}

func TestImporterSharesItsJobWithSidelogImport(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	const jobID = "night é/1%"
	cluster, directory := devtest.StartCluster(t, devcluster.Config{}), t.TempDir()
	for path, content := range map[string]string{"night/é 1": "A", "night/sub/2": "B", "moved/é 1": "A"} {
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(directory, path)), 0o755))
		require.NoError(t, os.WriteFile(filepath.Join(directory, path), []byte(content), 0o644))
	}
	require.NoError(t, os.Symlink("night/sub", filepath.Join(directory, "link")))
	startImporter := func(path string) *script {
		return startScript(t.Context(), t, "import_files.py", cluster.Addresses(), "--job-id", jobID, "files", directory+path)
	}
	require.Equal(t, "0 saved %C3%A9%201", startImporter("/link/../é 1").readLine())
	command := exec.Command(devtest.GetBinary(t), "import", "--addr", cluster.Addresses()[0], "--job-id", jobID, "--settle-time", "0", "files", directory+"/night")
	command.Stderr = t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	require.Regexp(t, `(?m)^0\s+files\s+duplicate\s`, string(output))
	require.Equal(t, "1 duplicate 2", startImporter("/link/2").readLine())
	require.EqualError(t, startImporter("/moved/é 1").Wait(), "exit status 1")
}

// syncTraceProgram runs consume.py with a mock group, and prints whether the parent of the output directory is synced at each cursor write.
const syncTraceProgram = `
import os, sys
from unittest import mock
import consume
parent, synced_inodes = sys.argv[1], set()
def request_json(method, *_, **__):
    if method == "PUT":
        print("is_parent_synced", os.stat(parent).st_ino in synced_inodes)
    return {"cursors": {}, "first_offset": 0, "group_id": 1}
os.fsync = lambda descriptor: synced_inodes.add(os.fstat(descriptor).st_ino)
consume.Group = lambda *_: mock.Mock(request_json=request_json)
sys.argv[1:] = ["--cursor", "copier", "files", parent + "/output"]
consume.main()
`

func TestConsumerSyncsParentDirectoryBeforeCursor(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	output, err := exec.Command("python3", "-B", "-c", syncTraceProgram, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "is_parent_synced True\n0\n", string(output))
}

// unreadableParentProgram precedes syncTraceProgram. It mocks the permission check, which root would pass.
const unreadableParentProgram = `
import os, sys
def open_unless_parent(path, flags, open_path=os.open):
    if os.path.samefile(path, parent):
        raise PermissionError(path)
    return open_path(path, flags)
os.open = open_unless_parent
os.sync = lambda: synced_inodes.add(os.stat(parent).st_ino)
`

func TestConsumerSyncsUnreadableParentDirectory(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	output, err := exec.Command("python3", "-B", "-c", unreadableParentProgram+syncTraceProgram, t.TempDir()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Equal(t, "is_parent_synced True\n0\n", string(output))
}

// singleRecordProgram runs consume.py on a mock group whose only record has the bytes of sys.argv[2].
const singleRecordProgram = `
import base64, contextlib, io, json, sys
import consume
record = {"offset": 0, "sideloaded": False, "data": base64.b64encode(sys.argv[2].encode()).decode()}
page = {"records": [record], "next_from": 1, "next_offset": 1, "sealed": True}
consume.Group.request_json = lambda *_, **__: {"cursors": {}, "first_offset": 0}
consume.Group.open_response = lambda *_, **__: contextlib.nullcontext(io.BytesIO(json.dumps(page).encode() + b"\n"))
sys.argv[1:] = ["--cursor", "copier", "files", sys.argv[1]]
consume.main()
`

func TestRestartedConsumerKeepsFileWithOtherBytes(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	outputDirectory := t.TempDir()
	runConsumer := func(data string) (string, error) {
		output, err := exec.Command("python3", "-B", "-c", singleRecordProgram, outputDirectory, data).Output()
		return string(output), err
	}
	for range 2 {
		cursors, err := runConsumer("old")
		require.NoError(t, err)
		require.Equal(t, "0\n1\n", cursors)
	}
	cursors, err := runConsumer("new")
	var exitError *exec.ExitError
	require.ErrorAs(t, err, &exitError)
	require.Contains(t, string(exitError.Stderr), "differs from the record at offset 0")
	require.Equal(t, "0\n", cursors)
	paths, err := filepath.Glob(filepath.Join(outputDirectory, "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	content, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Equal(t, "old", string(content))
}

// replacedGroupProgram opens the group "files" at --addr, prints a line, and waits for the file sys.argv[3].
// It then appends at the address in that file, and prints the error code.
const replacedGroupProgram = `
import io, pathlib, sys, time
sys.path.insert(0, ".")
from sidelog_http import Group, SidelogError
group, address_path = Group(sys.argv[2].split(","), "files"), pathlib.Path(sys.argv[3])
print(group.request_json("PUT")["group_id"], flush=True)
while not address_path.is_symlink():
    time.sleep(0.01)
group.addresses = [str(address_path.readlink())]
try:
    print(group.request_json("POST", "/records", {"Content-Length": "1"}, io.BytesIO(b"x")))
except SidelogError as error:
    print(error.code)
`

func TestRequestsReachNoLaterGroupOrCluster(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		devtest.SkipUnlessCI(t, "python3 is not installed")
	}
	first, second := devtest.StartCluster(t, devcluster.Config{}), devtest.StartCluster(t, devcluster.Config{})
	programPath := filepath.Join(t.TempDir(), "program.py")
	require.NoError(t, os.WriteFile(programPath, []byte(replacedGroupProgram), 0o644))
	appendAfterReplacement := func(target *devcluster.Cluster) string {
		addressPath := filepath.Join(t.TempDir(), "address")
		program := startScript(t.Context(), t, programPath, first.Addresses(), addressPath)
		program.readLine()
		c := devtest.NewClient(t, client.Config{Addresses: target.Addresses()})
		if target == first {
			group, err := c.OpenGroup(t.Context(), "files")
			require.NoError(t, err)
			require.NoError(t, group.Delete(t.Context(), false))
		}
		_, err := c.CreateGroup(t.Context(), "files", 3)
		require.NoError(t, err)
		require.NoError(t, os.Symlink(target.Addresses()[0], addressPath))
		return program.readLine()
	}
	require.Equal(t, []string{"wrong_cluster", "group_not_found"}, []string{appendAfterReplacement(second), appendAfterReplacement(first)})
}
