package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/milvale/sidelog/api"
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
	shell
	group string
}

func (f linesFixture) appendLines(input string) string {
	f.t.Helper()
	return f.withInput(input).run("append", f.group, "--lines", "--key", "k")
}

func (f linesFixture) requireLinesFailure(input, causePattern string, args ...string) {
	f.t.Helper()
	f.withInput(input).requireFailure(causePattern, append([]string{"append", f.group, "--lines"}, args...)...)
}

func TestAppendLinesResumes(t *testing.T) {
	t.Parallel()
	sh, _ := startCluster(t, devcluster.Config{})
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
			t.Parallel()
			f := linesFixture{shell{t: t, addresses: sh.addresses}, name}
			f.run("group", "create", f.group)
			test(f)
		})
	}
}

// The input has more lines than a group keeps keys, so a key for each would be evicted.
func testLinesLongInput(f linesFixture) {
	lines := formatNumbers(0, 300_000)
	f.appendLines(formatNumbers(0, 270_000))
	for range 2 {
		requireSameBytes(f.t, lines, f.appendLines(lines))
	}
	requireSameBytes(f.t, lines, f.run("read", f.group))
	require.Equal(f.t, "300000\n", f.withInput("0").run("append", f.group, "--key", "k:1"), "a line must take no key")
}

func testLinesAfterRefusedLine(f linesFixture) {
	const accepted = "1\n2\n3\n"
	lines := accepted + strings.Repeat("4", 2000) + "\n" + formatNumbers(5, 200)
	f.run("group", "set", f.group, "--max-bytes", "1000")
	f.requireLinesFailure(lines, `line 4: .*refused`, "--key", "k")
	f.requireLinesFailure(lines, `line 4: .*refused`)
	require.Equal(f.t, accepted+accepted, f.run("read", f.group))
	f.run("group", "set", f.group, "--keep-all")
	require.Equal(f.t, formatNumbers(0, 3)+formatNumbers(6, 202), f.appendLines(lines))
	require.Equal(f.t, accepted+lines, f.run("read", f.group))
}

func testLinesChangedInput(f linesFixture) {
	f.appendLines("a\nb\nc\n")
	for _, input := range []string{"a\nx\nc\nd\n", "a\nb\n", "", "ab\n\nc\nd\n"} {
		f.requireLinesFailure(input, `input has changed`, "--key", "k")
	}
	f.requireLinesFailure("a\nb\nc\nd\n", `input has changed`, "--key", "k", "--metadata", "other")
	require.Equal(f.t, "a\nb\nc\n", f.run("read", f.group))
}

func testLinesBesideRecordKeys(f linesFixture) {
	for _, key := range []string{"k:1", "other:1", "later:2"} {
		f.withInput("a").run("append", f.group, "--key", key)
	}
	for range 2 {
		require.Equal(f.t, "3\n4\n", f.appendLines("a\nb\n"))
		require.Equal(f.t, "5\n", f.withInput("c\n").run("append", f.group, "--lines", "--key", "other"))
		require.Equal(f.t, "6\n7\n", f.withInput("d\na\n").run("append", f.group, "--lines", "--key", "later"))
	}
}

func testLinesBesideOtherWriter(f linesFixture) {
	lines := "a\n" + strings.Repeat("b", api.SideloadThresholdBytes) + "\nc\nd\n"
	for _, end := range []int{2, len(lines) - 4, len(lines)} {
		f.appendLines(lines[:end])
		f.withInput("other").run("append", f.group)
	}
	f.run("truncate", f.group, "--before", "2")
	require.Equal(f.t, "0\n2\n4\n5\n7\n", f.appendLines(lines+"e"))
	require.EqualValues(f.t, 1, f.getGroupStatus(f.group).SideFileCount)
}

func testLinesConcurrentRuns(f linesFixture) {
	lines := formatNumbers(0, 100_000)
	var runs errgroup.Group
	for range 3 {
		runs.Go(func() error {
			if stdout, stderr, err := f.withInput(lines).tryRun("append", f.group, "--lines", "--key", "k"); err != nil || stdout != lines {
				return fmt.Errorf("a run printed %d of %d bytes: %w: %s", len(stdout), len(lines), err, stderr)
			}
			return nil
		})
	}
	require.NoError(f.t, runs.Wait())
	requireSameBytes(f.t, lines, f.run("read", f.group))
}

func testLinesAfterKill(f linesFixture) {
	reader, writer, err := os.Pipe()
	require.NoError(f.t, err)
	defer reader.Close()
	defer writer.Close()
	f.stdin = reader
	process, output := f.start("append", f.group, "--lines", "--key", "k")
	_, err = io.WriteString(writer, "0\n")
	require.NoError(f.t, err)
	require.Equal(f.t, "0", readLine(f.t, output), "a line must not wait for the next")
	// These lines fit in the pipe, so the write does not wait for the unread output.
	_, err = io.WriteString(writer, formatNumbers(1, 3000))
	require.NoError(f.t, err)
	require.NoError(f.t, process.Kill())
	lines := formatNumbers(0, 6000)
	requireSameBytes(f.t, lines, f.appendLines(lines))
	requireSameBytes(f.t, lines, f.run("read", f.group))
}
