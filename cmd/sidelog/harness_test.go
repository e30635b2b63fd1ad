package main

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devcluster"
	"github.com/milvale/sidelog/internal/testing/devcluster/devtest"
)

const (
	waitTimeout  = time.Minute
	pollInterval = 50 * time.Millisecond
	// sideloadedBytes spans two chunks.
	sideloadedBytes = 1<<20 + 12345
)

func TestMain(m *testing.M) { devtest.Main(m) }

// shell runs the sidelog binary with SIDELOG_ADDR set to the test's own nodes.
type shell struct {
	t         *testing.T
	addresses []string
	stdin     io.Reader
	// environment holds further variables.
	environment []string
	// binary, if set, runs the commands instead of this release.
	binary string
}

// newOfflineShell returns a shell whose address is reserved and has no listener.
func newOfflineShell(t *testing.T) shell {
	return shell{t: t, addresses: devtest.ReserveAddresses(t, 1)}
}

func startCluster(t *testing.T, config devcluster.Config) (shell, *devcluster.Cluster) {
	cluster := devtest.StartCluster(t, config)
	return shell{t: t, addresses: cluster.Addresses()}, cluster
}

func (s shell) withInput(input string) shell {
	s.stdin = strings.NewReader(input)
	return s
}

func (s shell) newCommand(args ...string) *exec.Cmd {
	command := exec.Command(cmp.Or(s.binary, devtest.GetBinary(s.t)), args...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "SIDELOG_") || strings.HasPrefix(entry, "AWS_")
	})
	command.Env = append(command.Env, s.environment...)
	command.Env = append(command.Env, "SIDELOG_ADDR="+strings.Join(s.addresses, ","))
	command.Stdin = s.stdin
	return command
}

// startProcess starts a process that is killed when the test ends.
func (s shell) startProcess(command *exec.Cmd) *devcluster.Process {
	s.t.Helper()
	process, err := devcluster.StartProcess(command)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { assert.NoError(s.t, process.Kill()) })
	return process
}

// start runs a command in the background and returns its standard output.
func (s shell) start(args ...string) (*devcluster.Process, *bufio.Reader) {
	s.t.Helper()
	return s.startCommand(s.newCommand(args...))
}

func (s shell) startCommand(command *exec.Cmd) (*devcluster.Process, *bufio.Reader) {
	s.t.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(s.t, err)
	defer writer.Close()
	s.t.Cleanup(func() { _ = reader.Close() })
	require.NoError(s.t, reader.SetReadDeadline(time.Now().Add(waitTimeout)))
	command.Stdout, command.Stderr = writer, s.t.Output()
	return s.startProcess(command), bufio.NewReader(reader)
}

func (s shell) tryRun(args ...string) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := s.newCommand(args...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	process, err := devcluster.StartProcess(command)
	if err != nil {
		return "", "", err
	}
	defer time.AfterFunc(waitTimeout, func() { _ = process.Kill() }).Stop()
	err = process.Wait()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

// run requires the command to succeed and returns its standard output.
func (s shell) run(args ...string) string {
	s.t.Helper()
	stdout, stderr, err := s.tryRun(args...)
	require.NoError(s.t, err, "sidelog %q: %s", args, stderr)
	return stdout
}

// requireFailure requires exit code 1 and a standard error that matches causePattern.
func (s shell) requireFailure(causePattern string, args ...string) {
	s.t.Helper()
	_, stderr, err := s.tryRun(args...)
	require.EqualError(s.t, err, "exit status 1", "sidelog %q: %s", args, stderr)
	require.Regexp(s.t, causePattern, stderr, "sidelog %q", args)
	require.NotContains(s.t, stderr, "\x1b")
}

// runJSONLines runs a command with --json and decodes each line.
func runJSONLines[T any](s shell, args ...string) []*T {
	s.t.Helper()
	var values []*T
	for line := range strings.Lines(s.run(append(args, "--json")...)) {
		value := new(T)
		require.NoError(s.t, json.Unmarshal([]byte(line), value), line)
		values = append(values, value)
	}
	return values
}

func runJSON[T any](s shell, args ...string) *T {
	s.t.Helper()
	values := runJSONLines[T](s, args...)
	require.Len(s.t, values, 1)
	return values[0]
}

func (s shell) getGroupStatus(name string) *api.GroupStatus {
	s.t.Helper()
	return runJSON[api.GroupStatus](s, "group", "status", name)
}

// waitUntil polls condition on the test's goroutine, so it may use require.
func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(pollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func waitForExit(t *testing.T, process *devcluster.Process) error {
	t.Helper()
	waitUntil(t, "the process exits", process.HasExited)
	return process.Wait()
}

func readLine(t *testing.T, reader *bufio.Reader) string {
	t.Helper()
	line, err := reader.ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSuffix(line, "\n")
}

func generateData(seed byte, sizeBytes int) string {
	data := make([]byte, sizeBytes)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(data)
	return string(data)
}

func writeFile(t *testing.T, directory, name, content string) string {
	t.Helper()
	path := filepath.Join(directory, name)
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
	require.NoError(t, os.WriteFile(path, []byte(content), 0o644))
	return path
}

func readFile(t *testing.T, path string) string {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// requireSameBytes compares digests, because a difference would print megabytes.
func requireSameBytes(t *testing.T, expected, actual string) {
	t.Helper()
	require.Equal(t, len(expected), len(actual))
	require.Equal(t, api.ComputeDigest([]byte(expected)), api.ComputeDigest([]byte(actual)))
}

func listFiles(t *testing.T, patternElements ...string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(patternElements...))
	require.NoError(t, err)
	return paths
}

func countSideFiles(t *testing.T, cluster *devcluster.Cluster) int {
	t.Helper()
	return len(listFiles(t, filepath.Dir(cluster.Nodes[0].Directory), "node*", "side", "*"))
}
