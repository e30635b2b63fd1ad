package clitest

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
)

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
