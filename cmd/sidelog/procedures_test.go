package main

// These tests take their commands from the manual, so that the two cannot differ.

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
	return manualPage{t: t, text: readFile(t, filepath.Join("..", "..", "docs", name)), testedRows: map[string]bool{}}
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

// newScript returns a bash command that stops at the first failure. replacements are pairs of a text and its substitute.
func (s shell) newScript(script string, replacements ...string) *exec.Cmd {
	command := exec.Command("bash", "-e", "-c", strings.NewReplacer(replacements...).Replace(script))
	command.Env = append(s.newCommand().Env, "PATH="+filepath.Dir(devtest.GetBinary(s.t))+":"+os.Getenv("PATH"), "SIDELOG_TIMEOUT="+waitTimeout.String())
	command.Dir = s.t.TempDir()
	return command
}

// runScript requires the script to succeed, and returns its output.
func (s shell) runScript(script string, replacements ...string) string {
	s.t.Helper()
	command := s.newScript(script, replacements...)
	outputPath := filepath.Join(command.Dir, "output")
	output, err := os.Create(outputPath)
	require.NoError(s.t, err)
	defer output.Close()
	command.Stdout, command.Stderr = output, output
	process := s.startProcess(command)
	// The script leads a process group of its own, which includes its background jobs.
	defer func() { _ = syscall.Kill(-process.PID(), syscall.SIGKILL) }()
	require.NoError(s.t, waitForExit(s.t, process), "%s\n%s", command.Args[3], readFile(s.t, outputPath))
	return readFile(s.t, outputPath)
}

func (s shell) runOnNode(command string, node *devcluster.Node) {
	s.t.Helper()
	s.runScript(command, "DEAD_ADDRESS", node.Address, "ADDRESS", node.Address)
}

// seedGroups creates two groups, and returns a function that checks their records and appends to them.
func (s shell) seedGroups() (checkGroups func(shell)) {
	s.t.Helper()
	contents := map[string]string{"metrics": "small", "files": generateData(1, sideloadedBytes)}
	for name, data := range contents {
		s.run("group", "create", name)
		s.withInput(data).run("append", name)
		waitForReplicas(s.t, s, name)
	}
	return func(s shell) {
		s.t.Helper()
		for name := range contents {
			s.withInput("next").run("append", name)
			contents[name] += "next"
			requireSameBytes(s.t, contents[name], s.run("read", name, "--raw"))
			waitForReplicas(s.t, s, name)
		}
	}
}

// waitForReplication is the manual's step between two changes.
func (s shell) waitForReplication(liveCount int) {
	s.t.Helper()
	waitUntil(s.t, "no group is under-replicated", func() bool {
		return s.countLiveNodes() == liveCount && strings.Contains(s.run("status"), "(0 under-replicated")
	})
	s.waitForVerify()
}

func TestManualStartsACluster(t *testing.T) {
	t.Parallel()
	addresses := strings.ReplaceAll(strings.Join(devtest.ReserveAddresses(t, 3), ","), "127.0.0.1", "localhost")
	script := "addresses=(" + strings.ReplaceAll(addresses, ",", " ") + ")\n" + readManualPage(t, "operations/install.md").findScript("## Start a cluster")
	output := newOfflineShell(t).runScript(script, "localhost:7400,localhost:7401,localhost:7402", addresses, "localhost:740$i", "${addresses[$i]}")
	require.Len(t, regexp.MustCompile(`rack\d +active +true`).FindAllString(output, -1), 3, output)
}

func TestManualChangesTheNodes(t *testing.T) {
	t.Parallel()
	for _, isViaNewNode := range []bool{false, true} {
		t.Run(fmt.Sprint("isViaNewNode=", isViaNewNode), func(t *testing.T) {
			t.Parallel()
			checkNodeChanges(t, isViaNewNode)
		})
	}
}

func checkNodeChanges(t *testing.T, isViaNewNode bool) {
	page := readManualPage(t, "operations/nodes.md")
	all, cluster := startCluster(t, devcluster.Config{})
	checkGroups, founders := all.seedGroups(), slices.Clone(cluster.Nodes)

	page.listRowCommands("Add a node", 0)
	added := all.addNode(cluster)
	connect := func() shell {
		if isViaNewNode {
			return all.via(added)
		}
		return all.via(all.via(added).findMetaFollower(cluster))
	}
	connect().waitForReplication(4)

	drain := page.listRowCommands("Take leaderships off a node", 2)
	connect().runOnNode(drain[0], founders[1])
	restartNode(t, founders[1])
	waitUntil(t, "the node is drained after its restart", func() bool {
		return runJSON[nodeOutput](all, "node", "status", founders[1].Address).State == "draining"
	})
	connect().runOnNode(drain[1], founders[1])

	connect().runOnNode(page.listRowCommands("Remove a node", 1)[0], founders[1])
	require.NoError(t, founders[1].Stop())
	connect().runOnNode(page.listRowCommands("Drop a decommissioned, stopped node from `status`", 1)[0], founders[1])
	require.NotContains(t, connect().run("status"), founders[1].Address)
	connect().waitForReplication(3)

	devtest.KillNodes(t, founders[2])
	replacement := all.addNode(cluster)
	waitUntil(t, "status lists the new node", func() bool { return strings.Contains(connect().run("status"), replacement.Address) })
	connect().runOnNode(page.listRowCommands("Replace a dead node with a new address", 1)[0], founders[2])
	connect().waitForReplication(3)

	page.listRowCommands("Move a disk", 0)
	require.NoError(t, replacement.Stop())
	replacement.SetAddress(devtest.ReserveAddresses(t, 1)[0])
	replacement.Command = append(replacement.Command, "--zone", "another-zone")
	devtest.StartNodes(t, replacement)
	waitUntil(t, "the node has its new address", func() bool {
		return slices.Contains(connect().getGroupStatus("files").Replicas, replacement.Address)
	})
	require.Contains(t, connect().run("status"), "another-zone")
	connect().waitForReplication(3)

	page.listRowCommands("Replace a disk", 0)
	devtest.KillNodes(t, replacement)
	require.NoError(t, replacement.Wipe())
	devtest.StartNodes(t, replacement)
	connect().waitForReplication(3)
	checkGroups(connect())
	page.requireTableTested("Task")
}

func restartNode(t *testing.T, node *devcluster.Node) {
	t.Helper()
	require.NoError(t, node.Stop())
	devtest.StartNodes(t, node)
}

func TestManualRestartsNodesInTurn(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	checkGroups := sh.seedGroups()
	// In place of ssh, the script prints the host and waits until the test has restarted it.
	script := "ssh() { echo $1; read; }\n" + readManualPage(t, "operations/restart.md").findScript("## Rolling restarts")
	command := sh.via(sh.findMetaFollower(cluster)).newScript(script,
		"db1.example.com db2.example.com db3.example.com", strings.Join(cluster.Addresses(), " "), "$host:7400", "$host >&2")
	input, err := command.StdinPipe()
	require.NoError(t, err)
	process, output := sh.startCommand(command)
	for _, node := range cluster.Nodes {
		require.Equal(t, node.Address, readLine(t, output))
		require.NoError(t, node.Stop())
		checkAppend(sh)
		require.NoError(t, node.StartProcess())
		_, err := fmt.Fprintln(input)
		require.NoError(t, err)
	}
	require.NoError(t, waitForExit(t, process))
	checkGroups(sh)
}

// checkAppend requires that the meta group and a new group take writes.
func checkAppend(sh shell) {
	sh.run("group", "create", "probe")
	sh.withInput("probe").run("append", "probe")
}

func TestManualFreesFullDisks(t *testing.T) {
	t.Parallel()
	page := readManualPage(t, "runbooks/full-disk.md")
	sh, cluster := startCluster(t, devcluster.Config{ExtraArgs: []string{"--max-disk", "48MiB"}})
	sh = sh.via(sh.findMetaFollower(cluster))
	record := generateData(1, 8<<20)
	tryAppend := func(name string) (isSaved bool, stderr string) {
		_, stderr, err := sh.withInput(record).tryRun("append", name)
		return err == nil, stderr
	}
	sh.run("group", "create", "truncated", "deleted", "kept")
	for _, step := range []struct{ name, command string }{
		{"truncated", page.findMatch("- `(sidelog truncate [^`]*)`")},
		{"deleted", "sidelog " + page.findMatch("` or `(group delete)`") + " GROUP"},
	} {
		waitUntil(t, "the disks are full", func() bool {
			isSaved, stderr := tryAppend(step.name)
			require.True(t, isSaved || strings.Contains(stderr, "disk"), stderr)
			return !isSaved && sh.getGroupStatus(step.name).NextOffset > 0
		})
		sh.runScript(step.command, "GROUP", step.name, " N", fmt.Sprint(" ", sh.getGroupStatus(step.name).NextOffset))
		waitUntil(t, "writes resume", func() bool { isSaved, _ := tryAppend("kept"); return isSaved })
	}
}

func TestManualRecoversFromTheLossOfTwoOfThreeNodes(t *testing.T) {
	t.Parallel()
	for name, viaIndex := range map[string]int{"via the survivor": 0, "via a new node": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sh, cluster := startCluster(t, devcluster.Config{})
			checkGroups := sh.seedGroups()
			devtest.KillNodes(t, cluster.Nodes[1:]...)
			sh.addNode(cluster)
			sh.addNode(cluster)
			sh = sh.via(cluster.Nodes[viaIndex])
			// A preview exits with 1, because it changes nothing.
			script := readManualPage(t, "runbooks/lost-meta-group.md").findScript("After the loss of two of three nodes")
			require.Contains(t, sh.runScript(script, "# shows", "|| true # shows"), "would keep offsets [0, 1)")
			checkGroups(sh)
			sh.waitForReplication(3)
			devtest.KillNodes(t, cluster.Nodes[0])
			checkAppend(sh.via(listRunningNodes(cluster)...))
		})
	}
}

func TestManualRecoversGroups(t *testing.T) {
	t.Parallel()
	page := readManualPage(t, "runbooks/README.md")
	all, cluster := startFiveNodes(t)
	checkGroups := all.seedGroups()
	connect := func() shell { return all.via(all.via(listRunningNodes(cluster)...).findMetaFollower(cluster)) }

	page.listRowCommands("A majority is down, and its disks are intact", 0)
	nodes := findReplicaNodes(all, cluster, "metrics")
	devtest.KillNodes(t, nodes[:2]...)
	devtest.StartNodes(t, nodes[:2]...)
	checkGroups(connect())

	devtest.KillNodes(t, nodes[0])
	connect().runOnNode(page.listRowCommands("A minority of a group's disks is lost", 1)[0], nodes[0])
	all.via(all.addNode(cluster)).waitForReplication(5)
	// It must have replaced the lost voter before it can lose two more.
	waitUntil(t, "the meta group is healthy", func() bool { return regexp.MustCompile(`meta group:?\s+healthy`).MatchString(connect().run("status")) })

	commands := page.listRowCommands("A majority of a group is lost", 2)
	require.Equal(t, "sidelog recover group", commands[1])
	nodes = findReplicaNodes(connect(), cluster, "metrics")
	devtest.KillNodes(t, nodes[:2]...)
	for _, node := range nodes[:2] {
		connect().runOnNode(commands[0], node)
	}
	require.Contains(t, connect().runScript(readManualPage(t, "runbooks/lost-majority.md").findMatch(`(?m)^\$ (sidelog recover group .*)$`)), "kept offsets [0, 2)")
	require.Equal(t, "smallnext", connect().run("read", "metrics", "--raw"))

	// The other tests of the manual lose the meta group.
	page.listRowCommands("A majority of the meta group is lost", 2)
	page.listRowCommands("Every replica of a group is lost", 3)
	// TestRecoverGroupThatStoppedAtEntryWithoutIntactCopy and TestRecoverMergesTheLostStoresOfAllNodes run these.
	page.listRowCommands("A group is stopped at an entry that has no intact copy, or cannot be applied", 1)
	page.listRowCommands("The nodes have set their stores aside as [`lost-*`](damaged-data.md#lost-stores)", 2)
	page.requireTableTested("Situation")
}

func TestManualRestoresAGroupWithoutReplicas(t *testing.T) {
	t.Parallel()
	sh, cluster := startFiveNodes(t)
	sh.run("group", "create", "g")
	sh.withInput("saved").run("append", "g")
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	sh.run("backup", backupDirectory)
	// The meta group keeps its majority, because the nodes are lost in turn and the group gets no new replica.
	lost := findReplicaNodes(sh, cluster, "g")
	commands := readManualPage(t, "runbooks/README.md").listRowCommands("Every replica of a group is lost", 3)
	devtest.KillNodes(t, lost[:2]...)
	via := sh.via(sh.addNode(cluster))
	sh.addNode(cluster)
	for _, node := range lost[:2] {
		via.runOnNode(commands[0], node)
	}
	waitUntil(t, "the meta group has replaced the lost voters", func() bool {
		_, stderr, _ := via.tryRun("recover", "meta")
		return strings.Contains(stderr, "5 of its 5 voters")
	})
	devtest.KillNodes(t, lost[2])
	via.runOnNode(commands[0], lost[2])
	via.runScript(commands[1] + " g")
	via.runScript(commands[2] + " " + backupDirectory)
	require.Equal(t, "saved\n", via.run("read", "g"))
}
