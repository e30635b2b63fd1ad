package promises

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/history"
)

// killedExitCode marks a command that was killed because its context ended.
const killedExitCode = -1

type commandResult struct {
	history.Interval
	exitCode       int
	stdout, stderr string
}

func (c commandResult) getError() error {
	if c.exitCode == 0 {
		return nil
	}
	return fmt.Errorf("exit code %d: %s", c.exitCode, c.stderr)
}

// runCommand runs the CLI with --json, and kills it when ctx ends.
func (r *run) runCommand(ctx context.Context, args ...string) commandResult {
	var stdout, stderr bytes.Buffer
	command := exec.CommandContext(ctx, devtest.GetBinary(r.t), append([]string{"--json"}, args...)...)
	command.Env = append(append(os.Environ(), "GOMAXPROCS=2", "SIDELOG_ADDR="+strings.Join(r.addresses, ",")), r.commandEnvironment...)
	command.Stdout, command.Stderr = &stdout, &stderr
	start := r.advanceClock()
	_ = command.Run()
	result := commandResult{r.endInterval(start), command.ProcessState.ExitCode(), stdout.String(), stderr.String()}
	label, isExpected := map[int]string{0: "ok", 1: "failed", killedExitCode: "killed"}[result.exitCode]
	assert.True(r.t, isExpected, "sidelog %q: %v", args, result.getError())
	r.countEvent("sidelog " + args[0] + ": " + label)
	return result
}

func (r *run) requireCommand(args ...string) commandResult {
	r.t.Helper()
	result := r.runCommand(r.ctx, args...)
	require.NoError(r.t, result.getError(), "sidelog %q", args)
	return result
}

// chooseKillTime returns a context that ends while a short command runs, in half of the calls.
func (c *testClient) chooseKillTime(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.random.IntN(2) == 0 {
		return context.WithTimeout(ctx, c.chooseDuration(200*time.Millisecond))
	}
	return context.WithCancel(ctx)
}

// decodeLines stops at a line that a kill has cut short.
func decodeLines[T any](output string) (values []T) {
	for line := range strings.Lines(output) {
		var value T
		if json.Unmarshal([]byte(line), &value) != nil {
			break
		}
		values = append(values, value)
	}
	return values
}
