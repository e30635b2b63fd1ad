package manual

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// The tutorial is one shell session. A console block also states the standard output of its commands.
func TestTutorialRunsAsWritten(t *testing.T) {
	devtest.RunInParallel(t)
	if _, err := exec.LookPath("jq"); err != nil {
		devtest.SkipUnlessCI(t, "the tutorial needs jq: %v", err)
	}
	transcriptPath := filepath.Join(t.TempDir(), "transcript")
	var script, expectedTranscript strings.Builder
	for _, block := range codeBlockPattern.FindAllStringSubmatch(readManualPage(t, "tutorial.md").text, -1) {
		if block[1] == "sh" {
			script.WriteString(block[2])
			continue
		}
		for line := range strings.Lines(block[2]) {
			if command, isCommand := strings.CutPrefix(line, "$ "); isCommand {
				fmt.Fprintf(&script, "{ %s} >>%q\n", command, transcriptPath)
			} else {
				expectedTranscript.WriteString(line)
			}
		}
	}
	output := clitest.Shell{T: t}.RunScript(script.String()+"wait", "--base-port 7400", "--base-port 0")
	require.Equal(t, expectedTranscript.String(), clitest.ReadFile(t, transcriptPath))
	require.Regexp(t, `side files +9\n`, output)
}
