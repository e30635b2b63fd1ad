package security

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// securedCluster gives each node its own certificate directory.
type securedCluster struct {
	*devcluster.Cluster
	shell           clitest.Shell
	certDirectory   string
	nodeDirectories []string
}

func startSecuredCluster(t *testing.T, roles map[string]string) *securedCluster {
	offline, c := clitest.NewOfflineShell(t), &securedCluster{certDirectory: t.TempDir()}
	offline.Run("cert", "create-ca", "--cert-dir", c.certDirectory)
	offline.Run("cert", "create-client", "admin", "--role", "admin", "--cert-dir", c.certDirectory)
	for name, role := range roles {
		offline.Run("cert", "create-client", name, "--role", role, "--cert-dir", c.certDirectory)
	}
	config, err := security.LoadClientTLS(c.certDirectory, "")
	require.NoError(t, err)
	c.shell, c.Cluster = clitest.StartCluster(t, devcluster.Config{TLS: config, ConfigureNode: func(int, string) (devcluster.NodeOptions, error) {
		directory := t.TempDir()
		c.nodeDirectories = append(c.nodeDirectories, directory)
		offline.Run("cert", "create-node", "127.0.0.1", "--ca-dir", c.certDirectory, "--cert-dir", directory)
		return devcluster.NodeOptions{ExtraArgs: []string{"--cert-dir", directory}}, nil
	}})
	return c
}

// withCertificate returns args with the flags that select a client certificate.
func (c *securedCluster) withCertificate(name string, args ...string) []string {
	return append(args, "--cert-dir", c.certDirectory, "--cert-name", name)
}

func (c *securedCluster) runAsAdmin(args ...string) string {
	return c.shell.Run(c.withCertificate("admin", args...)...)
}

func (c *securedCluster) appendLine(group, line string) {
	c.shell.WithInput(line).Run(c.withCertificate("admin", "append", group)...)
}

func (c *securedCluster) readLogs() (logs string) {
	for _, node := range c.Nodes {
		logs += clitest.ReadFile(c.shell.T, node.LogPath)
	}
	return logs
}

func TestConsumerRoleDestroysNothingAndDestructionIsLogged(t *testing.T) {
	devtest.RunInParallel(t)
	c := startSecuredCluster(t, map[string]string{"alice": "consume:team.", "writer": "write"})
	sh := c.shell
	sh.RequireFailure("cannot contain a dot", "cert", "create-client", "alice.b", "--role", "consume", "--cert-dir", c.certDirectory)
	c.runAsAdmin("group", "create", "team.a", "other")
	c.appendLine("team.a", "first")
	c.runAsAdmin("cursor", "set", "team.a", "bob", "0")

	require.Equal(t, "first\n", sh.Run(c.withCertificate("alice", "read", "team.a")...))
	sh.Run(c.withCertificate("alice", "cursor", "set", "team.a", "alice", "1")...)
	sh.Run(c.withCertificate("alice", "cursor", "set", "team.a", "alice.second", "1")...)
	sh.Run(c.withCertificate("alice", "cursor", "delete", "team.a", "alice.second")...)
	for _, command := range []string{
		"cursor set team.a bob 1", "cursor delete team.a bob", "cursor set team.a alice2 1", "cursor set other alice 0",
		"truncate team.a --before 1", "group seal team.a", "group fence team.a", "group delete team.a", "append team.a",
	} {
		sh.WithInput("data").RequireFailure("lacks the|may change only", c.withCertificate("alice", strings.Fields(command)...)...)
	}
	status := clitest.RunJSON[api.GroupStatus](sh, c.withCertificate("alice", "group", "status", "team.a")...)
	require.Equal(t, []any{uint64(0), uint64(1), false, 2}, []any{status.FirstOffset, status.NextOffset, status.Sealed, len(status.Cursors)})

	sh.Run(c.withCertificate("writer", "cursor", "delete", "team.a", "bob")...)
	sh.Run(c.withCertificate("writer", "truncate", "team.a", "--before", "1")...)
	c.runAsAdmin("group", "delete", "team.a")
	for _, pattern := range []string{
		`audit operation=Execute caller=alice serial=\w+ .*seal.* result="permission_denied \(refused\)"`,
		`audit operation=Execute caller=writer serial=\w+ remote_address=127.0.0.1:\d+ .*team.a.*delete_cursor.*bob.* result=ok`,
		`audit operation=Execute caller=writer .*truncate.* result=ok`,
		`audit operation=DeleteGroup caller=admin .*team.a.* result=ok`,
	} {
		require.Regexp(t, pattern, c.readLogs())
	}
}

func TestRevokedCertificateIsRefusedByEveryNode(t *testing.T) {
	devtest.RunInParallel(t)
	c := startSecuredCluster(t, map[string]string{"stolen": "write", "kept": "read"})
	sh := c.shell
	c.runAsAdmin("group", "create", "events")
	c.appendLine("events", "first")
	follower, output := sh.Start(c.withCertificate("stolen", "read", "events", "--follow")...)
	require.Equal(t, "first", clitest.ReadLine(t, output))

	path := filepath.Join(c.certDirectory, "client.stolen.crt")
	sh.RequireFailure("lacks the admin role", c.withCertificate("stolen", "cert", "revoke", path)...)
	sh.RequireFailure("certificate authority", c.withCertificate("admin", "cert", "revoke", filepath.Join(c.certDirectory, "ca.crt"))...)
	sh.RequireFailure("invalid serial", c.withCertificate("admin", "cert", "revoke", "--serial", "xyz")...)
	c.runAsAdmin("cert", "revoke", path)
	require.Contains(t, c.runAsAdmin("cert", "list-revoked"), "stolen")
	require.EqualError(t, clitest.WaitForExit(t, follower), "exit status 1")
	requireRefusal := func(node *devcluster.Node) {
		clitest.Shell{T: t, Addresses: []string{node.Address}}.RequireFailure(`"stolen" with serial \w+ is revoked`, c.withCertificate("stolen", "read", "events")...)
	}
	for _, node := range c.Nodes {
		requireRefusal(node)
	}
	require.Equal(t, "first\n", sh.Run(c.withCertificate("kept", "read", "events")...))

	// A node with a revoked certificate is cut off until it has a new one.
	c.runAsAdmin("cert", "revoke", filepath.Join(c.nodeDirectories[0], "node.crt"), "--addr", c.Nodes[1].Address)
	others := clitest.Shell{T: t, Addresses: c.Addresses()[1:]}
	countLiveNodes := func() (count int) {
		for _, node := range clitest.RunJSON[clitest.ClusterSummary](others, c.withCertificate("admin", "status")...).Nodes {
			if node.Live {
				count++
			}
		}
		return count
	}
	clitest.WaitUntil(t, "the node is cut off", func() bool { return countLiveNodes() == 2 })
	sh.Run("cert", "create-node", "127.0.0.1", "--overwrite", "--ca-dir", c.certDirectory, "--cert-dir", c.nodeDirectories[0])
	clitest.WaitUntil(t, "the node returns", func() bool { return countLiveNodes() == 3 })

	// The list holds after a restart without the meta group.
	for _, node := range c.Nodes {
		require.NoError(t, node.Stop())
	}
	require.NoError(t, c.Nodes[1].Restart(t.Context()))
	requireRefusal(c.Nodes[1])
}

func TestFollowSurvivesOrFailsWhenTheAuthorityIsReplaced(t *testing.T) {
	devtest.RunInParallel(t)
	c := startSecuredCluster(t, nil)
	sh := c.shell
	c.runAsAdmin("group", "create", "events")
	c.appendLine("events", "first")
	forgottenDirectory := t.TempDir()
	sh.Run("cert", "create-client", "admin", "--role", "read", "--ca-dir", c.certDirectory, "--cert-dir", forgottenDirectory)
	forgotten := sh.NewCommand("read", "events", "--follow", "--cert-dir", forgottenDirectory)
	forgottenLog := clitest.CollectOutput(t, forgotten)
	forgottenProcess := sh.StartProcess(forgotten)
	_, output := sh.Start(c.withCertificate("admin", "read", "events", "--follow")...)
	require.Equal(t, "first", clitest.ReadLine(t, output))

	authority := t.TempDir()
	sh.Run("cert", "create-ca", "--cert-dir", authority)
	oldAuthority, newAuthority := clitest.ReadFile(t, filepath.Join(c.certDirectory, "ca.crt")), clitest.ReadFile(t, filepath.Join(authority, "ca.crt"))
	trust := func(authorities string) {
		for _, directory := range append([]string{c.certDirectory}, c.nodeDirectories...) {
			clitest.WriteFile(t, directory, "ca.crt", authorities)
		}
	}
	trust(oldAuthority + newAuthority)
	sh.Run("cert", "create-client", "admin", "--role", "admin", "--overwrite", "--ca-dir", authority, "--cert-dir", c.certDirectory)
	for _, directory := range c.nodeDirectories {
		sh.Run("cert", "create-node", "127.0.0.1", "--overwrite", "--ca-dir", authority, "--cert-dir", directory)
	}
	trust(newAuthority)
	// Removing a CA closes its connections without a restart.
	require.EqualError(t, clitest.WaitForExit(t, forgottenProcess), "exit status 1")
	for _, node := range c.Nodes {
		c.runAsAdmin("node", "safe-to-stop", node.Address, "--wait")
		require.NoError(t, node.Stop())
		require.NoError(t, node.StartProcess())
	}

	c.appendLine("events", "second")
	require.Equal(t, "second", clitest.ReadLine(t, output))
	require.Contains(t, forgottenLog(), "unknown authority")
}

func TestRevocationOfOwnCertificateReportsItsEffect(t *testing.T) {
	devtest.RunInParallel(t)
	c := startSecuredCluster(t, map[string]string{"own": "admin"})
	c.shell.RequireFailure("has taken effect", c.withCertificate("own", "cert", "revoke", filepath.Join(c.certDirectory, "client.own.crt"))...)
	require.Contains(t, c.runAsAdmin("cert", "list-revoked"), "own")
	c.runAsAdmin("cert", "revoke", filepath.Join(c.certDirectory, "client.own.crt"))
	c.shell.RequireFailure(`"own" with serial \w+ is revoked`, c.withCertificate("own", "cert", "revoke", "--serial", "abc")...)
}
