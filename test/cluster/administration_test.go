package cluster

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
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

type devNode struct {
	Address, Dir string
	PID          int
	Command      []string
}

// startDev runs `sidelog dev` until it reports that its nodes are ready.
func startDev(t *testing.T, directory string, args ...string) (clitest.Shell, *devcluster.Process, []devNode) {
	dev, output := clitest.NewOfflineShell(t).Start(append([]string{"dev", "--dir", directory, "--base-port", "0"}, args...)...)
	require.Contains(t, clitest.ReadLine(t, output), "nodes are ready")
	var description struct{ Nodes []devNode }
	require.NoError(t, json.Unmarshal([]byte(clitest.ReadFile(t, filepath.Join(directory, "cluster.json"))), &description))
	sh := clitest.Shell{T: t}
	for _, node := range description.Nodes {
		sh.Addresses = append(sh.Addresses, node.Address)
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
	devtest.RunInParallel(t)
	directory := t.TempDir()
	sh, dev, nodes := startDev(t, directory, "--nodes", "3", "--fault-layer", "--max-disk", "1GiB")
	require.Len(t, nodes, 3)
	require.Contains(t, strings.Join(nodes[0].Command, " "), "--max-disk 1073741824")
	sh.RequireFailure("locked by another sidelog process", "dev", "--dir", directory, "--base-port", "0")
	sh.Run("group", "create", "g")
	data := clitest.GenerateData(1, clitest.SideloadedBytes)
	sh.WithInput(data).Run("append", "g")

	leader := nodes[slices.Index(sh.Addresses, sh.GetGroupStatus("g").Leader)]
	sh.Run("dev", "power-cut", "--dir", directory, leader.Address)
	clitest.WaitUntil(t, "the node has exited", func() bool { return !isRunning(leader.PID) })
	sh.WithInput("after").Run("append", "g")
	require.False(t, dev.HasExited())
	sh.RequireFailure("no node answers", "node", "status", leader.Address, "--timeout", "200ms")

	restarted := sh.StartProcess(exec.Command(leader.Command[0], leader.Command[1:]...))
	clitest.WaitUntil(t, "verify passes", func() bool { _, _, err := sh.TryRun("verify"); return err == nil })
	require.NoError(t, restarted.Signal(syscall.SIGTERM))
	require.NoError(t, clitest.WaitForExit(t, restarted))
	require.NoError(t, dev.Signal(syscall.SIGTERM))
	require.NoError(t, clitest.WaitForExit(t, dev))
	for _, node := range nodes {
		require.False(t, isRunning(node.PID))
		require.Regexp(t, `side files +1\n`, sh.Run("fsck", "--dir", node.Dir))
	}

	sh, _, _ = startDev(t, directory)
	clitest.RequireSameBytes(t, data+"after", sh.Run("read", "g", "--raw"))
	sh.RequireFailure("--fault-layer", "dev", "power-cut", "--dir", directory, "0")
}

func TestKilledDevLeavesNoProcess(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	devtest.RunInParallel(t)
	_, dev, nodes := startDev(t, t.TempDir())
	require.NoError(t, dev.Kill())
	for _, node := range nodes {
		clitest.WaitUntil(t, "the node has exited", func() bool { return !isRunning(node.PID) })
	}
}

func TestServeAndInitByHand(t *testing.T) {
	devtest.RunInParallel(t)
	sh := clitest.Shell{T: t, Addresses: devtest.ReserveAddresses(t, 3)}
	directory := t.TempDir()
	logFile, err := os.Create(filepath.Join(directory, "log"))
	require.NoError(t, err)
	defer logFile.Close()
	for index, address := range sh.Addresses {
		command := sh.NewCommand("serve", "--dir", filepath.Join(directory, strconv.Itoa(index)), "--listen", address, "--log-format", "json")
		command.Env = append(command.Env, "SIDELOG_JOIN="+strings.Join(sh.Addresses, ","), "SIDELOG_ZONE=zone"+strconv.Itoa(index))
		command.Stderr = logFile
		sh.StartProcess(command)
	}
	require.Contains(t, sh.Run("init", "--timeout", "50s"), "created cluster")
	require.Contains(t, sh.Run("init"), "already exists")
	sh.Run("group", "create", "g")
	require.Regexp(t, `groups +1 `, sh.Run("status"))
	require.Equal(t, "zone0", clitest.RunJSON[clitest.NodeOutput](sh, "node", "status").Zone)
	firstLine, _, _ := strings.Cut(clitest.ReadFile(t, logFile.Name()), "\n")
	require.True(t, json.Valid([]byte(firstLine)), firstLine)
}

func TestGroupAdministration(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 5})
	created := clitest.RunJSON[api.Route](sh, "group", "create", "a.1", "--replicas", "5")
	require.Len(t, created.Replicas, 5)
	require.Equal(t, created.GroupId, clitest.RunJSON[api.Route](sh, "group", "create", "a.1", "--replicas", "5").GroupId)
	sh.Run("group", "create", "a.2", "b")
	require.Len(t, clitest.RunJSON[struct{ Groups []*api.Route }](sh, "group", "list", "--prefix", "a.").Groups, 2)
	require.Regexp(t, `(?s)^GROUP.*\na\.1 .*\na\.2 .*\nb `, sh.Run("group", "list"))

	sh.Run("group", "set", "b", "--replicas", "5")
	clitest.WaitUntil(t, "b has 5 replicas", func() bool { return len(sh.GetGroupStatus("b").Replicas) == 5 })

	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "a.1")
	sh.Run("group", "delete", "a.1")
	sh.RequireFailure(`a\.1`, "group", "status", "a.1")
	clitest.WaitUntil(t, "the side files are removed", func() bool { return clitest.CountSideFiles(t, cluster) == 0 })
	require.Greater(t, clitest.RunJSON[api.Route](sh, "group", "create", "a.1").GroupId, created.GroupId)
}

func TestNodeMaintenance(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{NodeCount: 4})
	sh.Run("group", "create", "a", "b", "c", "d")
	sh.WithInput("kept").Run("append", "a")
	type versionOutput struct{ Version string }
	binary := *clitest.RunJSON[versionOutput](sh, "version")
	require.Equal(t, []versionOutput{binary, binary, binary, binary}, clitest.RunJSON[struct{ Nodes []versionOutput }](sh, "node", "list").Nodes)

	address := sh.GetGroupStatus("a").Leader
	require.Equal(t, &clitest.NodeOutput{Address: address, State: "draining", Live: true}, clitest.RunJSON[clitest.NodeOutput](sh, "node", "drain", address))
	clitest.WaitUntil(t, "the group has another leader", func() bool { return sh.GetGroupStatus("a").Leader != address })
	require.Contains(t, sh.Run("node", "safe-to-stop", address, "--wait"), "is safe to stop")
	require.Equal(t, "active", clitest.RunJSON[clitest.NodeOutput](sh, "node", "undrain", address).State)

	require.Equal(t, "decommissioned", clitest.RunJSON[clitest.NodeOutput](sh, "node", "decommission", address, "--wait").State)
	require.NoError(t, cluster.FindNode(address).Kill())
	require.Equal(t, "kept\n", sh.Run("read", "a"))
	replicas := sh.GetGroupStatus("a").Replicas
	require.NotContains(t, replicas, address)

	require.NoError(t, cluster.FindNode(replicas[0]).Kill())
	clitest.WaitUntil(t, "stopping a second replica is unsafe", func() bool {
		_, stderr, err := sh.TryRun("node", "safe-to-stop", replicas[1])
		return err != nil && strings.Contains(stderr, "is not safe to stop")
	})
	require.NoError(t, cluster.FindNode(replicas[1]).Kill())
	sh.WithInput("x").RequireFailure(`^sidelog: no progress for 1s \(--timeout\)[^:]`, "append", "a", "--timeout", "1s")
}

func TestStatusWithoutMajorityNamesUnreachableNodes(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	devtest.KillNodes(t, cluster.Nodes[1:]...)
	command := sh.NewCommand("status", "--addr", cluster.Nodes[0].Address, "--timeout", "1h")
	logFile, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	defer logFile.Close()
	command.Stderr = logFile
	sh.StartProcess(command)
	expected := "cannot reach " + strings.Join(slices.Sorted(slices.Values(sh.Addresses[1:])), ", ")
	clitest.WaitUntil(t, "status prints why it retries", func() bool { return strings.Contains(clitest.ReadFile(t, logFile.Name()), expected) })
}

func TestTLSMismatchFailsBeforeTimeout(t *testing.T) {
	devtest.RunInParallel(t)
	sh := clitest.Shell{T: t, Addresses: devtest.ReserveAddresses(t, 2)}
	certDirectory, otherDirectory := t.TempDir(), t.TempDir()
	for _, directory := range []string{certDirectory, otherDirectory} {
		sh.Run("cert", "create-ca", "--cert-dir", directory)
		sh.Run("cert", "create-client", "admin", "--role", "admin", "--cert-dir", directory)
	}
	sh.Run("cert", "create-node", "127.0.0.1", "--cert-dir", certDirectory)
	secured, plaintext := sh.Addresses[0], sh.Addresses[1]
	sh.Start("serve", "--dir", t.TempDir(), "--listen", secured, "--cert-dir", certDirectory)
	sh.Start("serve", "--dir", t.TempDir(), "--listen", plaintext)

	sh.Run("node", "status", secured, "--cert-dir", certDirectory, "--timeout", "1h")
	sh.RequireFailure("unknown authority.*--cert-dir", "node", "status", secured, "--cert-dir", otherDirectory, "--timeout", "1h")
	sh.RequireFailure("does not use TLS", "node", "status", plaintext, "--cert-dir", certDirectory, "--timeout", "1h")
}

func TestVerifyAndFsckReportInconsistencies(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	sh.WithInput(clitest.GenerateData(1, clitest.SideloadedBytes)).Run("append", "g")
	sh.Run("verify")
	node := cluster.FindNode(sh.GetGroupStatus("g").Leader)
	sh.RequireFailure("lock|running|in use", "fsck", "--dir", node.Directory)
	orphan := clitest.WriteFile(t, node.Directory, "side/g999-i1-t1.payload", "orphan")
	sh.RequireFailure("g999-i1-t1.payload", "verify")

	require.NoError(t, node.Stop())
	payload := clitest.ListFiles(t, node.Directory, "side", "g2-*.payload")[0]
	require.NoError(t, os.WriteFile(payload, []byte(clitest.GenerateData(2, clitest.SideloadedBytes)), 0o644))
	stdout, stderr, err := sh.TryRun("fsck", "--dir", node.Directory, "--json")
	require.Error(t, err)
	require.Contains(t, stderr, filepath.Base(payload))
	require.Contains(t, stdout, `"orphan_count":1`)
	require.Contains(t, stdout, `"damaged_count":1`)
	require.FileExists(t, orphan, "fsck must change nothing")
}
