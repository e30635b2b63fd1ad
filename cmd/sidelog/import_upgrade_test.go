package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/devcluster"
	"github.com/milvale/sidelog/internal/devcluster/devtest"
	"github.com/milvale/sidelog/internal/pb"
)

func TestImportsAndLinesResumeAcrossUpgrade(t *testing.T) {
	t.Parallel()
	oldBinary := devtest.BuildRelease(t, devtest.FirstRelease)
	sh, cluster := startCluster(t, devcluster.Config{Binary: oldBinary, ExtraArgs: []string{"--max-record", "1MiB"}})
	files := newImportFixture(t, sh, api.SideloadThresholdBytes)
	lines, gap := files, files
	lines.group, gap.group = "lines", "gap"
	sh.run("group", "create", lines.group, gap.group)
	runOld := func(input string, args ...string) {
		command := sh.withInput(input).newCommand(args...)
		command.Path = oldBinary
		output, err := command.CombinedOutput()
		require.NoError(t, err, "first release's sidelog %q: %s", args, output)
	}

	// The first release skips the third file, and can leave a gap in the lines.
	files.writeFiles("mon/p=A", "tue/p=B", "wed/p=A", "night/sub/q=C", "new/r=D")
	runOld("", files.buildArgs("mon tue wed")...)
	runOld("", files.buildArgs("night --job-id=j")...)
	runOld(formatNumbers(0, 100), "append", lines.group, "--lines", "--key", "k")
	runOld("0", "append", gap.group, "--key", "k:1")
	runOld("2", "append", gap.group, "--key", "k:3")
	writeFile(t, files.root, "oversized", generateData(1, 1<<20+1))
	requireRerun := func(lineCount int) {
		files.requireImport("mon tue wed", "ABCA")
		files.requireImport("night --job-id=j", "ABCA")
		files.requireRefusal("night/sub/q --job-id=j", `ambiguous.*offset 2`, "ABCA")
		files.requireRefusal("new oversized", `nothing was sent`, "ABCA")
		require.Equal(t, 3, strings.Count(sh.run(files.buildArgs("mon tue wed new --dry-run")...), "\tsaved\t"))

		input := formatNumbers(0, lineCount)
		lines.requireLinesFailure("x"+input, "input has changed", "--key", "k")
		require.Equal(t, input, lines.appendLines(input))
		// The line after the refused one would fit.
		sh.run("group", "set", lines.group, "--max-bytes", fmt.Sprint(len(input)+100))
		lines.requireLinesFailure(input+strings.Repeat("x", 2000)+"\n"+formatNumbers(0, 20), fmt.Sprintf("line %d: .*refused", lineCount+1), "--key", "k")
		sh.run("group", "set", lines.group, "--keep-all")
		require.Equal(t, input, sh.run("read", lines.group))
		gap.requireLinesFailure("0\n1\n2\n", "line 3 is saved.*line 2 was refused", "--key", "k")
	}

	requireRerun(200)
	for _, node := range cluster.Nodes {
		require.NoError(t, node.Stop())
		node.Command[0] = devtest.GetBinary(t)
		require.NoError(t, node.Restart(t.Context()))
		if node.Index == 1 {
			requireRerun(300)
		}
	}
	waitUntil(t, "the cluster version rises", func() bool { return runJSON[clusterSummary](sh, "status").ClusterVersion == pb.MaxClusterVersion })
	requireRerun(400)
	requireRerun(500)

	// Either release finds the files of the other, also in a sealed group.
	files.requireImport("new", "ABCAD")
	sh.run("group", "seal", files.group)
	runOld("", files.buildArgs("new")...)
	files.requireImport("night --job-id=j", "ABCAD")
}
