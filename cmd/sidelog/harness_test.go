package main

import (
	"bufio"
	"io"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	waitTimeout  = clitest.WaitTimeout
	pollInterval = clitest.PollInterval
	// sideloadedBytes spans two chunks.
	sideloadedBytes = 1<<20 + 12345
)

func TestMain(m *testing.M) { devtest.Main(m) }

// shell has the fields and methods of clitest.Shell.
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

func (s shell) export() clitest.Shell {
	return clitest.Shell{T: s.t, Addresses: s.addresses, Stdin: s.stdin, Environment: s.environment, Binary: s.binary}
}

func (s shell) newCommand(args ...string) *exec.Cmd { return s.export().NewCommand(args...) }

func (s shell) startProcess(command *exec.Cmd) *devcluster.Process {
	s.t.Helper()
	return s.export().StartProcess(command)
}

func (s shell) start(args ...string) (*devcluster.Process, *bufio.Reader) {
	s.t.Helper()
	return s.export().Start(args...)
}

func (s shell) startCommand(command *exec.Cmd) (*devcluster.Process, *bufio.Reader) {
	s.t.Helper()
	return s.export().StartCommand(command)
}

func (s shell) tryRun(args ...string) (stdout, stderr string, err error) {
	return s.export().TryRun(args...)
}

func (s shell) run(args ...string) string {
	s.t.Helper()
	return s.export().Run(args...)
}

func (s shell) requireFailure(causePattern string, args ...string) {
	s.t.Helper()
	s.export().RequireFailure(causePattern, args...)
}

func runJSONLines[T any](s shell, args ...string) []*T {
	s.t.Helper()
	return clitest.RunJSONLines[T](s.export(), args...)
}

func runJSON[T any](s shell, args ...string) *T {
	s.t.Helper()
	return clitest.RunJSON[T](s.export(), args...)
}

func (s shell) getGroupStatus(name string) *api.GroupStatus {
	s.t.Helper()
	return s.export().GetGroupStatus(name)
}

var (
	waitUntil    = clitest.WaitUntil
	waitForExit  = clitest.WaitForExit
	readLine     = clitest.ReadLine
	generateData = clitest.GenerateData
	writeFile    = clitest.WriteFile
	readFile     = clitest.ReadFile
)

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
