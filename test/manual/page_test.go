package manual

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

type manualPage struct{ text string }

func readManualPage(t *testing.T, name string) manualPage {
	return manualPage{text: clitest.ReadFile(t, filepath.Join("..", "..", "docs", name))}
}

// runScript requires the script to succeed, and returns its output.
func runScript(s clitest.Shell, script string, replacements ...string) string {
	command := exec.Command("bash", "-e", "-c", strings.NewReplacer(replacements...).Replace(script))
	command.Env = append(s.NewCommand().Env, "PATH="+filepath.Dir(devtest.GetBinary(s.T))+":"+os.Getenv("PATH"), "SIDELOG_TIMEOUT="+clitest.WaitTimeout.String())
	command.Dir = s.T.TempDir()
	outputPath := filepath.Join(command.Dir, "output")
	output, err := os.Create(outputPath)
	require.NoError(s.T, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	process := s.StartProcess(command)
	// The script leads a process group of its own, which includes its background jobs.
	defer func() { _ = syscall.Kill(-process.PID(), syscall.SIGKILL) }()
	require.NoError(s.T, clitest.WaitForExit(s.T, process), "%s\n%s", command.Args[3], clitest.ReadFile(s.T, outputPath))
	return clitest.ReadFile(s.T, outputPath)
}
