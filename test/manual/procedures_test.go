package manual

// These tests take their commands from the manual, so that the two cannot differ.

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// manualPage is the text of one page under docs/.
type manualPage struct {
	t    *testing.T
	text string
	// testedRows holds the first cells of the rows that listRowCommands has returned.
	testedRows map[string]bool
}

func readManualPage(t *testing.T, name string) manualPage {
	return manualPage{t: t, text: clitest.ReadFile(t, filepath.Join("..", "..", "docs", name)), testedRows: map[string]bool{}}
}

func (p manualPage) findMatch(pattern string) string {
	p.t.Helper()
	match := regexp.MustCompile(pattern).FindStringSubmatch(p.text)
	require.NotNil(p.t, match, "the page has no match for %s", pattern)
	return match[1]
}

// findScript returns the first shell script after introduction.
func (p manualPage) findScript(introduction string) string {
	return p.findMatch(`(?s)` + regexp.QuoteMeta(introduction) + ".*?```sh\n(.*?)```")
}

var commandPattern = regexp.MustCompile("`((?:node|group|recover|restore)\\b[^`]*)`")

// listRowCommands returns the commands in the table row that starts with firstCell, of which there must be commandCount.
func (p manualPage) listRowCommands(firstCell string, commandCount int) (commands []string) {
	p.t.Helper()
	p.testedRows[firstCell] = true
	for _, match := range commandPattern.FindAllStringSubmatch(p.findMatch(`(?m)^\| `+regexp.QuoteMeta(firstCell)+` \|(.*)$`), -1) {
		commands = append(commands, "sidelog "+match[1])
	}
	require.Len(p.t, commands, commandCount, "row %q", firstCell)
	return commands
}

// requireTableTested fails if the table with that first heading has a row without a test.
func (p manualPage) requireTableTested(heading string) {
	p.t.Helper()
	for row := range strings.Lines(p.findMatch(`(?m)^\| ` + heading + ` \|.*\n.*\n((?:\|.*\n)+)`)) {
		require.Contains(p.t, p.testedRows, strings.TrimSpace(strings.Split(row, "|")[1]))
	}
}

func runOnNode(sh clitest.Shell, command string, node *devcluster.Node) {
	sh.T.Helper()
	sh.RunScript(command, "DEAD_ADDRESS", node.Address, "ADDRESS", node.Address)
}

// seedGroups creates two groups, and returns a function that checks their records and appends to them.
func seedGroups(sh clitest.Shell) (checkGroups func(clitest.Shell)) {
	sh.T.Helper()
	contents := map[string]string{"metrics": "small", "files": clitest.GenerateData(1, clitest.SideloadedBytes)}
	for name, data := range contents {
		sh.Run("group", "create", name)
		sh.WithInput(data).Run("append", name)
		clitest.WaitForReplicas(sh.T, sh, name)
	}
	return func(sh clitest.Shell) {
		sh.T.Helper()
		for name := range contents {
			sh.WithInput("next").Run("append", name)
			contents[name] += "next"
			clitest.RequireSameBytes(sh.T, contents[name], sh.Run("read", name, "--raw"))
			clitest.WaitForReplicas(sh.T, sh, name)
		}
	}
}

func TestManualStartsACluster(t *testing.T) {
	devtest.RunInParallel(t)
	addresses := strings.ReplaceAll(strings.Join(devtest.ReserveAddresses(t, 3), ","), "127.0.0.1", "localhost")
	script := "addresses=(" + strings.ReplaceAll(addresses, ",", " ") + ")\n" + readManualPage(t, "operations/install.md").findScript("## Start a cluster")
	output := clitest.NewOfflineShell(t).RunScript(script, "localhost:7400,localhost:7401,localhost:7402", addresses, "localhost:740$i", "${addresses[$i]}")
	require.Len(t, regexp.MustCompile(`rack\d +active +true`).FindAllString(output, -1), 3, output)
}

func TestManualChangesTheNodes(t *testing.T) {
	devtest.RunInParallel(t)
	for _, isViaNewNode := range []bool{false, true} {
		t.Run(fmt.Sprint("isViaNewNode=", isViaNewNode), func(t *testing.T) {
			devtest.RunInParallel(t)
			checkNodeChanges(t, isViaNewNode)
		})
	}
}

func checkNodeChanges(t *testing.T, isViaNewNode bool) {
	page := readManualPage(t, "operations/nodes.md")
	all, cluster := clitest.StartCluster(t, devcluster.Config{})
	checkGroups, founders := seedGroups(all), slices.Clone(cluster.Nodes)

	page.listRowCommands("Add a node", 0)
	added := all.AddNode(cluster)
	connect := func() clitest.Shell {
		if isViaNewNode {
			return all.Via(added)
		}
		return all.Via(all.Via(added).FindMetaFollower(cluster))
	}
	connect().WaitForReplication(4)

	drain := page.listRowCommands("Take leaderships off a node", 2)
	runOnNode(connect(), drain[0], founders[1])
	restartNode(t, founders[1])
	clitest.WaitUntil(t, "the node is drained after its restart", func() bool {
		return clitest.RunJSON[clitest.NodeOutput](all, "node", "status", founders[1].Address).State == "draining"
	})
	runOnNode(connect(), drain[1], founders[1])

	runOnNode(connect(), page.listRowCommands("Remove a node", 1)[0], founders[1])
	require.NoError(t, founders[1].Stop())
	runOnNode(connect(), page.listRowCommands("Drop a decommissioned, stopped node from `status`", 1)[0], founders[1])
	require.NotContains(t, connect().Run("status"), founders[1].Address)
	connect().WaitForReplication(3)

	devtest.KillNodes(t, founders[2])
	replacement := all.AddNode(cluster)
	clitest.WaitUntil(t, "status lists the new node", func() bool { return strings.Contains(connect().Run("status"), replacement.Address) })
	runOnNode(connect(), page.listRowCommands("Replace a dead node with a new address", 1)[0], founders[2])
	connect().WaitForReplication(3)

	page.listRowCommands("Move a disk", 0)
	require.NoError(t, replacement.Stop())
	replacement.SetAddress(devtest.ReserveAddresses(t, 1)[0])
	replacement.Command = append(replacement.Command, "--zone", "another-zone")
	devtest.StartNodes(t, replacement)
	clitest.WaitUntil(t, "the node has its new address", func() bool {
		return slices.Contains(connect().GetGroupStatus("files").Replicas, replacement.Address)
	})
	require.Contains(t, connect().Run("status"), "another-zone")
	connect().WaitForReplication(3)

	page.listRowCommands("Replace a disk", 0)
	devtest.KillNodes(t, replacement)
	require.NoError(t, replacement.Wipe())
	devtest.StartNodes(t, replacement)
	connect().WaitForReplication(3)
	checkGroups(connect())
	page.requireTableTested("Task")
}

func restartNode(t *testing.T, node *devcluster.Node) {
	t.Helper()
	require.NoError(t, node.Stop())
	devtest.StartNodes(t, node)
}

func TestManualRestartsNodesInTurn(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	checkGroups := seedGroups(sh)
	// In place of ssh, the script prints the host and waits until the test has restarted it.
	script := "ssh() { echo $1; read; }\n" + readManualPage(t, "operations/restart.md").findScript("## Rolling restarts")
	command := sh.Via(sh.FindMetaFollower(cluster)).NewScript(script,
		"db1.example.com db2.example.com db3.example.com", strings.Join(cluster.Addresses(), " "), "$host:7400", "$host >&2")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	process, output := sh.StartCommand(command)
	for _, node := range cluster.Nodes {
		require.Equal(t, node.Address, clitest.ReadLine(t, output))
		require.NoError(t, node.Stop())
		checkAppend(sh)
		require.NoError(t, node.StartProcess())
		_, err := fmt.Fprintln(input)
		require.NoError(t, err)
	}
	require.NoError(t, clitest.WaitForExit(t, process))
	checkGroups(sh)
}

// checkAppend requires that the meta group and a new group take writes.
func checkAppend(sh clitest.Shell) {
	sh.Run("group", "create", "probe")
	sh.WithInput("probe").Run("append", "probe")
}

func TestManualFreesFullDisks(t *testing.T) {
	devtest.RunInParallel(t)
	page := readManualPage(t, "runbooks/full-disk.md")
	sh, cluster := clitest.StartCluster(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "48MiB"}})
	sh = sh.Via(sh.FindMetaFollower(cluster))
	record := clitest.GenerateData(1, 8<<20)
	tryAppend := func(name string) (isSaved bool, stderr string) {
		_, stderr, err := sh.WithInput(record).TryRun("append", name)
		return err == nil, stderr
	}
	sh.Run("group", "create", "truncated", "deleted", "kept")
	for _, step := range []struct{ name, command string }{
		{"truncated", page.findMatch("- `(sidelog truncate [^`]*)`")},
		{"deleted", "sidelog " + page.findMatch("` or `(group delete)`") + " GROUP"},
	} {
		clitest.WaitUntil(t, "the disks are full", func() bool {
			isSaved, stderr := tryAppend(step.name)
			require.True(t, isSaved || strings.Contains(stderr, "disk"), stderr)
			return !isSaved && sh.GetGroupStatus(step.name).NextOffset > 0
		})
		sh.RunScript(step.command, "GROUP", step.name, " N", fmt.Sprint(" ", sh.GetGroupStatus(step.name).NextOffset))
		clitest.WaitUntil(t, "writes resume", func() bool { isSaved, _ := tryAppend("kept"); return isSaved })
	}
}

func TestManualRecoversFromTheLossOfTwoOfThreeNodes(t *testing.T) {
	devtest.RunInParallel(t)
	for name, viaIndex := range map[string]int{"via the survivor": 0, "via a new node": 3} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			sh, cluster := clitest.StartCluster(t, devcluster.Config{})
			checkGroups := seedGroups(sh)
			devtest.KillNodes(t, cluster.Nodes[1:]...)
			sh.AddNode(cluster)
			sh.AddNode(cluster)
			sh = sh.Via(cluster.Nodes[viaIndex])
			// A preview exits with 1, because it changes nothing.
			script := readManualPage(t, "runbooks/lost-meta-group.md").findScript("After the loss of two of three nodes")
			require.Contains(t, sh.RunScript(script, "# shows", "|| true # shows"), "would keep offsets [0, 1)")
			checkGroups(sh)
			sh.WaitForReplication(3)
			devtest.KillNodes(t, cluster.Nodes[0])
			checkAppend(sh.Via(clitest.ListRunningNodes(cluster)...))
		})
	}
}

func TestManualRecoversGroups(t *testing.T) {
	devtest.RunInParallel(t)
	page := readManualPage(t, "runbooks/README.md")
	all, cluster := clitest.StartFiveNodes(t)
	checkGroups := seedGroups(all)
	connect := func() clitest.Shell {
		return all.Via(all.Via(clitest.ListRunningNodes(cluster)...).FindMetaFollower(cluster))
	}

	page.listRowCommands("A majority is down, and its disks are intact", 0)
	nodes := clitest.FindReplicaNodes(all, cluster, "metrics")
	devtest.KillNodes(t, nodes[:2]...)
	devtest.StartNodes(t, nodes[:2]...)
	checkGroups(connect())

	devtest.KillNodes(t, nodes[0])
	runOnNode(connect(), page.listRowCommands("A minority of a group's disks is lost", 1)[0], nodes[0])
	all.Via(all.AddNode(cluster)).WaitForReplication(5)
	// It must have replaced the lost voter before it can lose two more.
	clitest.WaitUntil(t, "the meta group is healthy", func() bool { return regexp.MustCompile(`meta group:?\s+healthy`).MatchString(connect().Run("status")) })

	commands := page.listRowCommands("A majority of a group is lost", 2)
	require.Equal(t, "sidelog recover group", commands[1])
	nodes = clitest.FindReplicaNodes(connect(), cluster, "metrics")
	devtest.KillNodes(t, nodes[:2]...)
	for _, node := range nodes[:2] {
		runOnNode(connect(), commands[0], node)
	}
	require.Contains(t, connect().RunScript(readManualPage(t, "runbooks/lost-majority.md").findMatch(`(?m)^\$ (sidelog recover group .*)$`)), "kept offsets [0, 2)")
	require.Equal(t, "smallnext", connect().Run("read", "metrics", "--raw"))

	// The other tests of the manual lose the meta group.
	page.listRowCommands("A majority of the meta group is lost", 2)
	page.listRowCommands("Every replica of a group is lost", 3)
	// TestRecoverGroupThatStoppedAtEntryWithoutIntactCopy and TestRecoverMergesTheLostStoresOfAllNodes run these.
	page.listRowCommands("A group is stopped at an entry that has no intact copy, or cannot be applied", 1)
	page.listRowCommands("The nodes have set their stores aside as [`lost-*`](damaged-data.md#lost-stores)", 2)
	page.requireTableTested("Situation")
}

func TestManualRestoresAGroupWithoutReplicas(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartFiveNodes(t)
	sh.Run("group", "create", "g")
	sh.WithInput("saved").Run("append", "g")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	sh.Run("backup", backupDirectory)
	// The meta group keeps its majority, because the nodes are lost in turn and the group gets no new replica.
	lost := clitest.FindReplicaNodes(sh, cluster, "g")
	commands := readManualPage(t, "runbooks/README.md").listRowCommands("Every replica of a group is lost", 3)
	devtest.KillNodes(t, lost[:2]...)
	via := sh.Via(sh.AddNode(cluster))
	sh.AddNode(cluster)
	for _, node := range lost[:2] {
		runOnNode(via, commands[0], node)
	}
	clitest.WaitUntil(t, "the meta group has replaced the lost voters", func() bool {
		_, stderr, _ := via.TryRun("recover", "meta")
		return strings.Contains(stderr, "5 of its 5 voters")
	})
	devtest.KillNodes(t, lost[2])
	runOnNode(via, commands[0], lost[2])
	via.RunScript(commands[1] + " g")
	via.RunScript(commands[2] + " " + backupDirectory)
	require.Equal(t, "saved\n", via.Run("read", "g"))
}
