package records

import (
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/peer/transport"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestVersionAndCompletion(t *testing.T) {
	devtest.RunInParallel(t)
	sh := clitest.NewOfflineShell(t)
	require.Regexp(t, `^sidelog \S+ go1`, sh.Run("version"))
	sh.Environment = []string{"SIDELOG_VERSION=v1.2.3"}
	require.Equal(t, sh.Run("version"), sh.Run("--version"))
	require.NotEmpty(t, clitest.RunJSON[struct{ Version string }](sh, "version").Version)
	require.Contains(t, sh.Run("completion", "bash"), "__start_sidelog")
	require.Contains(t, sh.Run("__complete", "node", "sa"), "safe-to-stop")
}

func TestBadCommandLines(t *testing.T) {
	devtest.RunInParallel(t)
	sh := clitest.NewOfflineShell(t)
	missing := filepath.Join(t.TempDir(), "missing")
	for causePattern, args := range map[string][]string{
		"unknown command.*stauts":            {"stauts"},
		"unknown command.*craete":            {"group", "craete", "g"},
		"unknown flag: --nope":               {"status", "--nope"},
		"usage: sidelog append GROUP":        {"append"},
		`invalid group name "a/b"`:           {"group", "create", "a/b"},
		`invalid group name "\\x1b`:          {"read", "\x1b[2J"},
		"--replicas is 4, expected 3 or 5":   {"group", "create", "g", "--replicas", "4"},
		"--replicas is 1, expected 3 or 5":   {"import", "g", missing, "--create", "--replicas", "1"},
		"--prefix is empty":                  {"group", "delete", "--prefix", "", "--count", "1"},
		"either NAME... or --prefix.*delete": {"group", "delete"},
		"either NAME... or --prefix.*set":    {"group", "set", "g", "--prefix", "g", "--keep-all"},
		"nothing to set":                     {"group", "set", "g"},
		"--drop-oldest needs --max-bytes":    {"group", "set", "g", "--drop-oldest"},
		"expected a size":                    {"serve", "--dir", missing, "--listen", sh.Addresses[0], "--max-disk", "lots"},
		"is its unit missing":                {"serve", "--dir", missing, "--listen", sh.Addresses[0], "--max-disk", "100"},
		"expected a decimal offset":          {"read", "g", "--from", "-1"},
		"expected leader or follower":        {"read", "g", "--consistency", "eventual"},
		`"before" not set`:                   {"truncate", "g"},
		"missing.*no such file":              {"import", "g", missing + "\x1b[2J"},
		"missing":                            {"fsck", "--dir", missing},
		"expected HOST:PORT":                 {"status", "--addr", "localhost"},
		"no node answers at .*refused":       {"status", "--timeout", "300ms"},
		"list backups.*missing":              {"restore", missing},
		"node count is 1, expected at least": {"dev", "--dir", t.TempDir(), "--nodes", "1", "--base-port", "0"},
	} {
		sh.RequireFailure(causePattern, args...)
	}
	require.NoDirExists(t, missing)
}

func TestRefusedRequestsLeaveNothingBehind(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{ExtraArgs: []string{"--max-record", "4MiB"}})
	sh.Run("group", "create", "g")
	sh.WithInput("0\n1\n").Run("append", "g", "--lines")
	sh.WithInput("2").Run("append", "g", "--key", "k")
	sh.Run("truncate", "g", "--before", "1")
	oversized := clitest.GenerateData(1, 4<<20+1)
	oversizedPath := clitest.WriteFile(t, t.TempDir(), "oversized", oversized)

	sh.WithInput("x").RequireFailure("unknown-group", "append", "unknown-group")
	sh.RequireFailure("unknown-group", "read", "unknown-group")
	sh.RequireFailure("4194304|4.0 MiB", "append", "g", oversizedPath)
	sh.WithInput(oversized).RequireFailure("4194304|4.0 MiB", "append", "g")
	sh.RequireFailure("oversized: .*(4194304|4.0 MiB)", "import", "g", oversizedPath)
	sh.WithInput(strings.Repeat("x", 5<<20)).RequireFailure("line 1.*too long", "append", "g", "--lines")
	sh.WithInput("x").RequireFailure("offset.*refused", "append", "g", "--expected-offset", "9")
	sh.WithInput("other").RequireFailure("key", "append", "g", "--key", "k")
	sh.RequireFailure("offset 0.*1", "read", "g", "--from", "0")
	sh.RequireFailure("offset 99", "read", "g", "--from", "99")
	sh.RequireFailure("99", "truncate", "g", "--before", "99")

	require.Equal(t, "1\n2\n", sh.Run("read", "g"))
	clitest.WaitUntil(t, "no side file remains", func() bool { return clitest.CountSideFiles(t, cluster) == 0 })
	sh.Run("verify")
}

func TestCutOffUploadAppendsNothing(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	for _, signal := range []os.Signal{os.Interrupt, os.Kill} {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		uploader := sh
		uploader.Stdin = reader
		process, _ := uploader.Start("append", "g")
		require.NoError(t, reader.Close())
		_, err = writer.WriteString(clitest.GenerateData(1, 8<<20))
		require.NoError(t, err)
		clitest.WaitUntil(t, "the upload is being staged", func() bool { return clitest.CountSideFiles(t, cluster) > 0 })

		require.NoError(t, process.Signal(signal))
		require.Error(t, clitest.WaitForExit(t, process))
		require.NoError(t, writer.Close())
		clitest.WaitUntil(t, "the staged files are removed", func() bool { return clitest.CountSideFiles(t, cluster) == 0 })
		require.Zero(t, sh.GetGroupStatus("g").NextOffset)
	}
}

func TestMalformedFramesCloseOnlyTheirConnection(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	for _, prefix := range []string{"", transport.Magic, "PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"} {
		connection, err := net.Dial("tcp", cluster.Nodes[0].Address)
		require.NoError(t, err)
		require.NoError(t, connection.SetDeadline(time.Now().Add(clitest.WaitTimeout)))
		_, err = io.WriteString(connection, prefix+strings.Repeat("\xff", 256)+"\r\n\r\n")
		require.NoError(t, err)
		_, err = io.Copy(io.Discard, connection)
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, "the node must close the connection")
		require.NoError(t, connection.Close())
	}
	require.Equal(t, "0\n", sh.WithInput("x").Run("append", "g"))
	sh.Run("verify")
}

func TestServeRefusesPortsAndDirectoriesOfOthers(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	node, freeAddress := cluster.Nodes[0], devtest.ReserveAddresses(t, 1)[0]
	_, port, _ := strings.Cut(node.Address, ":")

	directory := filepath.Join(t.TempDir(), "new")
	sh.RequireFailure(node.Address+".*in use", "serve", "--dir", directory, "--listen", node.Address)
	require.NoDirExists(t, directory)
	sh.RequireFailure(port+".*in use", "dev", "--dir", directory, "--base-port", port)
	require.Empty(t, clitest.ListFiles(t, directory, "*"))
	sh.RequireFailure("sidelog: .*(lock|in use)", "serve", "--dir", node.Directory, "--listen", freeAddress)

	_, otherCluster := clitest.StartCluster(t, devcluster.Config{})
	otherCluster.Kill()
	sh.RequireFailure("sidelog: .*cluster", "serve", "--dir", otherCluster.Nodes[0].Directory, "--listen", freeAddress, "--join", node.Address)
	require.Len(t, clitest.RunJSON[clitest.NodeList](sh, "node", "list").Nodes, 3)
}
