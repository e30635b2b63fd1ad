package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

type devNode struct {
	Address, Dir string
	PID          int
	Command      []string
}

type nodeOutput struct {
	Address, State, Zone string
	Live                 bool
	LeaderCount          uint64 `json:"leader_count"`
}

type nodeList struct{ Nodes []nodeOutput }

// startDev runs `sidelog dev` until it reports that its nodes are ready.
func startDev(t *testing.T, directory string, args ...string) (shell, *devcluster.Process, []devNode) {
	dev, output := newOfflineShell(t).start(append([]string{"dev", "--dir", directory, "--base-port", "0"}, args...)...)
	require.Contains(t, readLine(t, output), "nodes are ready")
	var description struct{ Nodes []devNode }
	require.NoError(t, json.Unmarshal([]byte(readFile(t, filepath.Join(directory, "cluster.json"))), &description))
	sh := shell{t: t}
	for _, node := range description.Nodes {
		sh.addresses = append(sh.addresses, node.Address)
	}
	return sh, dev, description.Nodes
}

// isRunning counts a zombie, whose command line is empty, as ended.
func isRunning(pid int) bool {
	if runtime.GOOS == "linux" {
		commandLine, err := os.ReadFile(filepath.Join("/proc", strconv.Itoa(pid), "cmdline"))
		return err == nil && len(commandLine) > 0
	}
	return syscall.Kill(pid, 0) == nil
}

func TestDevPowerCutRestartAndReuse(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	sh, dev, nodes := startDev(t, directory, "--nodes", "3", "--fault-layer", "--max-disk", "1GiB")
	require.Len(t, nodes, 3)
	require.Contains(t, strings.Join(nodes[0].Command, " "), "--max-disk 1073741824")
	sh.requireFailure("locked by another sidelog process", "dev", "--dir", directory, "--base-port", "0")
	sh.run("group", "create", "g")
	data := generateData(1, sideloadedBytes)
	sh.withInput(data).run("append", "g")

	leader := nodes[slices.Index(sh.addresses, sh.getGroupStatus("g").Leader)]
	sh.run("dev", "power-cut", "--dir", directory, leader.Address)
	waitUntil(t, "the node has exited", func() bool { return !isRunning(leader.PID) })
	sh.withInput("after").run("append", "g")
	require.False(t, dev.HasExited())
	sh.requireFailure("no node answers", "node", "status", leader.Address, "--timeout", "200ms")

	restarted := sh.startProcess(exec.Command(leader.Command[0], leader.Command[1:]...))
	waitUntil(t, "verify passes", func() bool { _, _, err := sh.tryRun("verify"); return err == nil })
	require.NoError(t, restarted.Signal(syscall.SIGTERM))
	require.NoError(t, waitForExit(t, restarted))
	require.NoError(t, dev.Signal(syscall.SIGTERM))
	require.NoError(t, waitForExit(t, dev))
	for _, node := range nodes {
		require.False(t, isRunning(node.PID))
		require.Regexp(t, `side files +1\n`, sh.run("fsck", "--dir", node.Dir))
	}

	sh, _, _ = startDev(t, directory)
	requireSameBytes(t, data+"after", sh.run("read", "g", "--raw"))
	sh.requireFailure("--fault-layer", "dev", "power-cut", "--dir", directory, "0")
}

func TestKilledDevLeavesNoProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	_, dev, nodes := startDev(t, t.TempDir())
	require.NoError(t, dev.Kill())
	for _, node := range nodes {
		waitUntil(t, "the node has exited", func() bool { return !isRunning(node.PID) })
	}
}

func TestServeAndInitByHand(t *testing.T) {
	t.Parallel()
	sh := shell{t: t, addresses: devtest.ReserveAddresses(t, 3)}
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	for index, address := range sh.addresses {
		command := sh.newCommand("serve", "--dir", filepath.Join(directory, strconv.Itoa(index)), "--listen", address, "--log-format", "json")
		command.Env = append(command.Env, "SIDELOG_JOIN="+strings.Join(sh.addresses, ","), "SIDELOG_ZONE=zone"+strconv.Itoa(index))
		command.Stderr = logFile
		sh.startProcess(command)
	}
	require.Contains(t, sh.run("init", "--timeout", "50s"), "created cluster")
	require.Contains(t, sh.run("init"), "already exists")
	sh.run("group", "create", "g")
	require.Regexp(t, `groups +1 `, sh.run("status"))
	require.Equal(t, "zone0", runJSON[nodeOutput](sh, "node", "status").Zone)
	firstLine, _, _ := strings.Cut(readFile(t, logFile.Name()), "\n")
	require.True(t, json.Valid([]byte(firstLine)), firstLine)
}

func TestGroupAdministration(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 5})
	created := runJSON[api.Route](sh, "group", "create", "a.1", "--replicas", "5")
	require.Len(t, created.Replicas, 5)
	require.Equal(t, created.GroupId, runJSON[api.Route](sh, "group", "create", "a.1", "--replicas", "5").GroupId)
	sh.run("group", "create", "a.2", "b")
	require.Len(t, runJSON[struct{ Groups []*api.Route }](sh, "group", "list", "--prefix", "a.").Groups, 2)
	require.Regexp(t, `(?s)^GROUP.*\na\.1 .*\na\.2 .*\nb `, sh.run("group", "list"))

	sh.run("group", "set", "b", "--replicas", "5")
	waitUntil(t, "b has 5 replicas", func() bool { return len(sh.getGroupStatus("b").Replicas) == 5 })

	sh.withInput(generateData(1, sideloadedBytes)).run("append", "a.1")
	sh.run("group", "delete", "a.1")
	sh.requireFailure(`a\.1`, "group", "status", "a.1")
	waitUntil(t, "the side files are removed", func() bool { return countSideFiles(t, cluster) == 0 })
	require.Greater(t, runJSON[api.Route](sh, "group", "create", "a.1").GroupId, created.GroupId)
}

func TestNodeMaintenance(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{NodeCount: 4})
	sh.run("group", "create", "a", "b", "c", "d")
	sh.withInput("kept").run("append", "a")
	type versionOutput struct{ Version string }
	binary := *runJSON[versionOutput](sh, "version")
	require.Equal(t, []versionOutput{binary, binary, binary, binary}, runJSON[struct{ Nodes []versionOutput }](sh, "node", "list").Nodes)

	address := sh.getGroupStatus("a").Leader
	require.Equal(t, &nodeOutput{Address: address, State: "draining", Live: true}, runJSON[nodeOutput](sh, "node", "drain", address))
	waitUntil(t, "the group has another leader", func() bool { return sh.getGroupStatus("a").Leader != address })
	require.Contains(t, sh.run("node", "safe-to-stop", address, "--wait"), "is safe to stop")
	require.Equal(t, "active", runJSON[nodeOutput](sh, "node", "undrain", address).State)

	require.Equal(t, "decommissioned", runJSON[nodeOutput](sh, "node", "decommission", address, "--wait").State)
	require.NoError(t, cluster.FindNode(address).Kill())
	require.Equal(t, "kept\n", sh.run("read", "a"))
	replicas := sh.getGroupStatus("a").Replicas
	require.NotContains(t, replicas, address)

	require.NoError(t, cluster.FindNode(replicas[0]).Kill())
	waitUntil(t, "stopping a second replica is unsafe", func() bool {
		_, stderr, err := sh.tryRun("node", "safe-to-stop", replicas[1])
		return err != nil && strings.Contains(stderr, "is not safe to stop")
	})
	require.NoError(t, cluster.FindNode(replicas[1]).Kill())
	sh.withInput("x").requireFailure(`^sidelog: no progress for 1s \(--timeout\)[^:]`, "append", "a", "--timeout", "1s")
}

func TestStatusWithoutMajorityNamesUnreachableNodes(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	command := sh.newCommand("status", "--addr", cluster.Nodes[0].Address, "--timeout", "1h")
	logFile, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer logFile.Close()
	command.Stderr = logFile
	sh.startProcess(command)
	expected := "cannot reach " + strings.Join(slices.Sorted(slices.Values(sh.addresses[1:])), ", ")
	waitUntil(t, "status prints why it retries", func() bool { return strings.Contains(readFile(t, logFile.Name()), expected) })
}

func TestTLSMismatchFailsBeforeTimeout(t *testing.T) {
	t.Parallel()
	sh := shell{t: t, addresses: devtest.ReserveAddresses(t, 2)}
	certDirectory, otherDirectory := t.TempDir(), t.TempDir()
	for _, directory := range []string{certDirectory, otherDirectory} {
		sh.run("cert", "create-ca", "--cert-dir", directory)
		sh.run("cert", "create-client", "admin", "--role", "admin", "--cert-dir", directory)
	}
	sh.run("cert", "create-node", "127.0.0.1", "--cert-dir", certDirectory)
	secured, plaintext := sh.addresses[0], sh.addresses[1]
	sh.start("serve", "--dir", t.TempDir(), "--listen", secured, "--cert-dir", certDirectory)
	sh.start("serve", "--dir", t.TempDir(), "--listen", plaintext)

	sh.run("node", "status", secured, "--cert-dir", certDirectory, "--timeout", "1h")
	sh.requireFailure("unknown authority.*--cert-dir", "node", "status", secured, "--cert-dir", otherDirectory, "--timeout", "1h")
	sh.requireFailure("does not use TLS", "node", "status", plaintext, "--cert-dir", certDirectory, "--timeout", "1h")
}

func TestVerifyAndFsckReportInconsistencies(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	sh.withInput(generateData(1, sideloadedBytes)).run("append", "g")
	sh.run("verify")
	node := cluster.FindNode(sh.getGroupStatus("g").Leader)
	sh.requireFailure("lock|running|in use", "fsck", "--dir", node.Directory)
	orphan := writeFile(t, node.Directory, "side/g999-i1-t1.payload", "orphan")
	sh.requireFailure("g999-i1-t1.payload", "verify")

	require.NoError(t, node.Stop())
	payload := listFiles(t, node.Directory, "side", "g2-*.payload")[0]
	require.NoError(t, os.WriteFile(payload, []byte(generateData(2, sideloadedBytes)), 0o644))
	stdout, stderr, err := sh.tryRun("fsck", "--dir", node.Directory, "--json")
	require.Error(t, err)
	require.Contains(t, stderr, filepath.Base(payload))
	require.Contains(t, stdout, `"orphan_count":1`)
	require.Contains(t, stdout, `"damaged_count":1`)
	require.FileExists(t, orphan, "fsck must change nothing")
}
