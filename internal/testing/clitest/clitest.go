// Package clitest runs the commands of the sidelog binary in tests. TestMain must call devtest.Main.
package clitest

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

const (
	// WaitTimeout bounds each command and each wait.
	WaitTimeout = time.Minute
	// PollInterval is the pause of WaitUntil.
	PollInterval = 50 * time.Millisecond
	// SideloadedBytes is the size of a record whose side file spans two chunks.
	SideloadedBytes = 1<<20 + 12345
)

// Shell runs the sidelog binary with SIDELOG_ADDR set to the test's own nodes.
type Shell struct {
	T         *testing.T
	Addresses []string
	Stdin     io.Reader
	// Environment holds further variables.
	Environment []string
	// Binary, if set, runs the commands instead of this release.
	Binary string
	// Directory, if set, is the working directory of the commands.
	Directory string
}

// StartCluster is devtest.StartCluster with a Shell for its nodes.
func StartCluster(t *testing.T, config devcluster.Config) (Shell, *devcluster.Cluster) {
	cluster := devtest.StartCluster(t, config)
	return Shell{T: t, Addresses: cluster.Addresses()}, cluster
}

// NewOfflineShell returns a shell whose address is reserved and has no listener.
func NewOfflineShell(t *testing.T) Shell {
	return Shell{T: t, Addresses: devtest.ReserveAddresses(t, 1)}
}

// Via returns a shell that is configured with these nodes only.
func (s Shell) Via(nodes ...*devcluster.Node) Shell {
	s.Addresses = nil
	for _, node := range nodes {
		s.Addresses = append(s.Addresses, node.Address)
	}
	return s
}

// WithInput returns a Shell whose next command reads input.
func (s Shell) WithInput(input string) Shell {
	s.Stdin = strings.NewReader(input)
	return s
}

// NewCommand returns a command that inherits no SIDELOG_* or AWS_* variable.
func (s Shell) NewCommand(args ...string) *exec.Cmd {
	command := exec.Command(cmp.Or(s.Binary, devtest.GetBinary(s.T)), args...)
	command.Env = slices.DeleteFunc(os.Environ(), func(entry string) bool {
		return strings.HasPrefix(entry, "SIDELOG_") || strings.HasPrefix(entry, "AWS_")
	})
	command.Env = append(command.Env, s.Environment...)
	command.Env = append(command.Env, "SIDELOG_ADDR="+strings.Join(s.Addresses, ","))
	command.Stdin, command.Dir = s.Stdin, s.Directory
	return command
}

// StartProcess starts a process that is killed when the test ends.
func (s Shell) StartProcess(command *exec.Cmd) *devcluster.Process {
	s.T.Helper()
	process, err := devcluster.StartProcess(command)
	require.NoError(s.T, err)
	s.T.Cleanup(func() { assert.NoError(s.T, process.Kill()) })
	return process
}

// Start runs a command in the background and returns its standard output.
func (s Shell) Start(args ...string) (*devcluster.Process, *bufio.Reader) {
	s.T.Helper()
	return s.StartCommand(s.NewCommand(args...))
}

// StartCommand is Start for a result of NewCommand.
func (s Shell) StartCommand(command *exec.Cmd) (*devcluster.Process, *bufio.Reader) {
	s.T.Helper()
	reader, writer, err := os.Pipe()
	require.NoError(s.T, err)
	defer writer.Close()
	s.T.Cleanup(func() { _ = reader.Close() })
	require.NoError(s.T, reader.SetReadDeadline(time.Now().Add(WaitTimeout)))
	command.Stdout, command.Stderr = writer, s.T.Output()
	return s.StartProcess(command), bufio.NewReader(reader)
}

// TryRun kills the command after WaitTimeout.
func (s Shell) TryRun(args ...string) (stdout, stderr string, err error) {
	var stdoutBuffer, stderrBuffer bytes.Buffer
	command := s.NewCommand(args...)
	command.Stdout, command.Stderr = &stdoutBuffer, &stderrBuffer
	process, err := devcluster.StartProcess(command)
	if err != nil {
		return "", "", err
	}
	defer time.AfterFunc(WaitTimeout, func() { _ = process.Kill() }).Stop()
	err = process.Wait()
	return stdoutBuffer.String(), stderrBuffer.String(), err
}

// Run requires the command to succeed and returns its standard output.
func (s Shell) Run(args ...string) string {
	s.T.Helper()
	stdout, stderr, err := s.TryRun(args...)
	require.NoError(s.T, err, "sidelog %q: %s", args, stderr)
	return stdout
}

// RequireFailure requires exit code 1 and a standard error that matches causePattern.
func (s Shell) RequireFailure(causePattern string, args ...string) {
	s.T.Helper()
	_, stderr, err := s.TryRun(args...)
	require.EqualError(s.T, err, "exit status 1", "sidelog %q: %s", args, stderr)
	require.Regexp(s.T, causePattern, stderr, "sidelog %q", args)
	require.NotContains(s.T, stderr, "\x1b")
}

// RunJSONLines runs a command with --json and decodes each line.
func RunJSONLines[T any](s Shell, args ...string) []*T {
	s.T.Helper()
	var values []*T
	for line := range strings.Lines(s.Run(append(args, "--json")...)) {
		value := new(T)
		require.NoError(s.T, json.Unmarshal([]byte(line), value), line)
		values = append(values, value)
	}
	return values
}

// RunJSON is RunJSONLines for a command that prints one line.
func RunJSON[T any](s Shell, args ...string) *T {
	s.T.Helper()
	values := RunJSONLines[T](s, args...)
	require.Len(s.T, values, 1)
	return values[0]
}

// GetGroupStatus runs `group status`.
func (s Shell) GetGroupStatus(name string) *api.GroupStatus {
	s.T.Helper()
	return RunJSON[api.GroupStatus](s, "group", "status", name)
}

// WaitUntil polls condition on the test's goroutine, so it may use require.
func WaitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(WaitTimeout); !condition(); time.Sleep(PollInterval) {
		require.True(t, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

// WaitForExit returns the error of the process.
func WaitForExit(t *testing.T, process *devcluster.Process) error {
	t.Helper()
	WaitUntil(t, "the process exits", process.HasExited)
	return process.Wait()
}

// ReadLine returns the next line without its line feed.
func ReadLine(t *testing.T, reader *bufio.Reader) string {
	t.Helper()
	line, err := reader.ReadString('\n')
	require.NoError(t, err)
	return strings.TrimSuffix(line, "\n")
}

// NewScript returns a bash command that stops at the first failure. replacements are pairs of a text and its substitute.
func (s Shell) NewScript(script string, replacements ...string) *exec.Cmd {
	command := exec.Command("bash", "-e", "-c", strings.NewReplacer(replacements...).Replace(script))
	command.Env = append(s.NewCommand().Env, "PATH="+filepath.Dir(devtest.GetBinary(s.T))+":"+os.Getenv("PATH"), "SIDELOG_TIMEOUT="+WaitTimeout.String())
	command.Dir = s.T.TempDir()
	return command
}

// RunScript requires the script to succeed, and returns its output.
func (s Shell) RunScript(script string, replacements ...string) string {
	s.T.Helper()
	command := s.NewScript(script, replacements...)
	outputPath := filepath.Join(command.Dir, "output")
	output, err := os.Create(outputPath)
	require.NoError(s.T, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	process := s.StartProcess(command)
	// The script leads a process group of its own, which includes its background jobs.
	defer func() { _ = syscall.Kill(-process.PID(), syscall.SIGKILL) }()
	require.NoError(s.T, WaitForExit(s.T, process), "%s\n%s", command.Args[3], ReadFile(s.T, outputPath))
	return ReadFile(s.T, outputPath)
}

// CollectOutput redirects the command's standard error to a file, and returns a function that reads it.
func CollectOutput(t *testing.T, command *exec.Cmd) func() string {
	file, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	command.Stderr = file
	return func() string { return ReadFile(t, file.Name()) }
}
