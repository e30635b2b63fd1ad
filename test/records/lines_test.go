package records

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// formatNumbers returns one line for each number from start up to end.
func formatNumbers(start, end int) string {
	var lines strings.Builder
	for number := start; number < end; number++ {
		fmt.Fprintln(&lines, number)
	}
	return lines.String()
}

// linesFixture is one group of a cluster.
type linesFixture struct {
	clitest.Shell
	group string
}

func (f linesFixture) appendLines(input string) string {
	f.T.Helper()
	return f.WithInput(input).Run("append", f.group, "--lines", "--key", "k")
}

func (f linesFixture) requireLinesFailure(input, causePattern string, args ...string) {
	f.T.Helper()
	f.WithInput(input).RequireFailure(causePattern, append([]string{"append", f.group, "--lines"}, args...)...)
}

func TestAppendLinesResumes(t *testing.T) {
	devtest.RunInParallel(t)
	sh, _ := clitest.StartCluster(t, devcluster.Config{})
	for name, test := range map[string]func(linesFixture){
		"LongInput":    testLinesLongInput,
		"RefusedLine":  testLinesAfterRefusedLine,
		"ChangedInput": testLinesChangedInput,
		"OtherWriter":  testLinesBesideOtherWriter,
		"Concurrent":   testLinesConcurrentRuns,
		"Killed":       testLinesAfterKill,
		"RecordKeys":   testLinesBesideRecordKeys,
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			f := linesFixture{clitest.Shell{T: t, Addresses: sh.Addresses}, name}
			f.Run("group", "create", f.group)
			test(f)
		})
	}
}

// The input has more lines than a group keeps keys, so a key for each would be evicted.
func testLinesLongInput(f linesFixture) {
	lines := formatNumbers(0, 300_000)
	f.appendLines(formatNumbers(0, 270_000))
	for range 2 {
		clitest.RequireSameBytes(f.T, lines, f.appendLines(lines))
	}
	clitest.RequireSameBytes(f.T, lines, f.Run("read", f.group))
	require.Equal(f.T, "300000\n", f.WithInput("0").Run("append", f.group, "--key", "k:1"), "a line must take no key")
}

func testLinesAfterRefusedLine(f linesFixture) {
	const accepted = "1\n2\n3\n"
	lines := accepted + strings.Repeat("4", 2000) + "\n" + formatNumbers(5, 200)
	f.Run("group", "set", f.group, "--max-bytes", "1000")
	f.requireLinesFailure(lines, `line 4: .*refused`, "--key", "k")
	f.requireLinesFailure(lines, `line 4: .*refused`)
	require.Equal(f.T, accepted+accepted, f.Run("read", f.group))
	f.Run("group", "set", f.group, "--keep-all")
	require.Equal(f.T, formatNumbers(0, 3)+formatNumbers(6, 202), f.appendLines(lines))
	require.Equal(f.T, accepted+lines, f.Run("read", f.group))
}

func testLinesChangedInput(f linesFixture) {
	f.appendLines("a\nb\nc\n")
	for _, input := range []string{"a\nx\nc\nd\n", "a\nb\n", "", "ab\n\nc\nd\n"} {
		f.requireLinesFailure(input, `input has changed`, "--key", "k")
	}
	f.requireLinesFailure("a\nb\nc\nd\n", `input has changed`, "--key", "k", "--metadata", "other")
	require.Equal(f.T, "a\nb\nc\n", f.Run("read", f.group))
}

func testLinesBesideRecordKeys(f linesFixture) {
	for _, key := range []string{"k:1", "other:1", "later:2"} {
		f.WithInput("a").Run("append", f.group, "--key", key)
	}
	for range 2 {
		require.Equal(f.T, "3\n4\n", f.appendLines("a\nb\n"))
		require.Equal(f.T, "5\n", f.WithInput("c\n").Run("append", f.group, "--lines", "--key", "other"))
		require.Equal(f.T, "6\n7\n", f.WithInput("d\na\n").Run("append", f.group, "--lines", "--key", "later"))
	}
}

func testLinesBesideOtherWriter(f linesFixture) {
	lines := "a\n" + strings.Repeat("b", api.SideloadThresholdBytes) + "\nc\nd\n"
	for _, end := range []int{2, len(lines) - 4, len(lines)} {
		f.appendLines(lines[:end])
		f.WithInput("other").Run("append", f.group)
	}
	f.Run("truncate", f.group, "--before", "2")
	require.Equal(f.T, "0\n2\n4\n5\n7\n", f.appendLines(lines+"e"))
	require.EqualValues(f.T, 1, f.GetGroupStatus(f.group).SideFileCount)
}

func testLinesConcurrentRuns(f linesFixture) {
	lines := formatNumbers(0, 100_000)
	var runs errgroup.Group
	for range 3 {
		runs.Go(func() error {
			if stdout, stderr, err := f.WithInput(lines).TryRun("append", f.group, "--lines", "--key", "k"); err != nil || stdout != lines {
				return fmt.Errorf("a run printed %d of %d bytes: %w: %s", len(stdout), len(lines), err, stderr)
			}
			return nil
		})
	}
	require.NoError(f.T, runs.Wait())
	clitest.RequireSameBytes(f.T, lines, f.Run("read", f.group))
}

func testLinesAfterKill(f linesFixture) {
	reader, writer, err := os.Pipe()
	require.NoError(f.T, err)
	defer reader.Close()
	defer writer.Close()
	f.Stdin = reader
	process, output := f.Start("append", f.group, "--lines", "--key", "k")
	_, err = io.WriteString(writer, "0\n")
	require.NoError(f.T, err)
	require.Equal(f.T, "0", clitest.ReadLine(f.T, output), "a line must not wait for the next")
	// These lines fit in the pipe, so the write does not wait for the unread output.
	_, err = io.WriteString(writer, formatNumbers(1, 3000))
	require.NoError(f.T, err)
	require.NoError(f.T, process.Kill())
	lines := formatNumbers(0, 6000)
	clitest.RequireSameBytes(f.T, lines, f.appendLines(lines))
	clitest.RequireSameBytes(f.T, lines, f.Run("read", f.group))
}
