package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// collectOutput redirects the command's standard error to a file, and returns a function that reads it.
func collectOutput(t *testing.T, command *exec.Cmd) func() string {
	file, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
	require.NoError(t, err)
	t.Cleanup(func() { _ = file.Close() })
	command.Stderr = file
	return func() string { return readFile(t, file.Name()) }
}

// securedCluster gives each node its own certificate directory.
type securedCluster struct {
	*devcluster.Cluster
	shell           shell
	certDirectory   string
	nodeDirectories []string
}

func startSecuredCluster(t *testing.T, roles map[string]string) *securedCluster {
	offline, c := newOfflineShell(t), &securedCluster{certDirectory: t.TempDir()}
	offline.run("cert", "create-ca", "--cert-dir", c.certDirectory)
	offline.run("cert", "create-client", "admin", "--role", "admin", "--cert-dir", c.certDirectory)
	for name, role := range roles {
		offline.run("cert", "create-client", name, "--role", role, "--cert-dir", c.certDirectory)
	}
	config, err := security.LoadClientTLS(c.certDirectory, "")
	require.NoError(t, err)
	c.shell, c.Cluster = startCluster(t, devcluster.Config{TLS: config, ConfigureNode: func(int, string) (devcluster.NodeOptions, error) {
		directory := t.TempDir()
		c.nodeDirectories = append(c.nodeDirectories, directory)
		offline.run("cert", "create-node", "127.0.0.1", "--ca-dir", c.certDirectory, "--cert-dir", directory)
		return devcluster.NodeOptions{ExtraArgs: []string{"--cert-dir", directory}}, nil
	}})
	return c
}

// withCertificate returns args with the flags that select a client certificate.
func (c *securedCluster) withCertificate(name string, args ...string) []string {
	return append(args, "--cert-dir", c.certDirectory, "--cert-name", name)
}

func (c *securedCluster) runAsAdmin(args ...string) string {
	return c.shell.run(c.withCertificate("admin", args...)...)
}

func (c *securedCluster) appendLine(group, line string) {
	c.shell.withInput(line).run(c.withCertificate("admin", "append", group)...)
}

func (c *securedCluster) readLogs() (logs string) {
	for _, node := range c.Nodes {
		logs += readFile(c.shell.t, node.LogPath)
	}
	return logs
}

func TestConsumerRoleDestroysNothingAndDestructionIsLogged(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, map[string]string{"alice": "consume:team.", "writer": "write"})
	sh := c.shell
	sh.requireFailure("cannot contain a dot", "cert", "create-client", "alice.b", "--role", "consume", "--cert-dir", c.certDirectory)
	c.runAsAdmin("group", "create", "team.a", "other")
	c.appendLine("team.a", "first")
	c.runAsAdmin("cursor", "set", "team.a", "bob", "0")

	require.Equal(t, "first\n", sh.run(c.withCertificate("alice", "read", "team.a")...))
	sh.run(c.withCertificate("alice", "cursor", "set", "team.a", "alice", "1")...)
	sh.run(c.withCertificate("alice", "cursor", "set", "team.a", "alice.second", "1")...)
	sh.run(c.withCertificate("alice", "cursor", "delete", "team.a", "alice.second")...)
	for _, command := range []string{
		"cursor set team.a bob 1", "cursor delete team.a bob", "cursor set team.a alice2 1", "cursor set other alice 0",
		"truncate team.a --before 1", "group seal team.a", "group fence team.a", "group delete team.a", "append team.a",
	} {
		sh.withInput("data").requireFailure("lacks the|may change only", c.withCertificate("alice", strings.Fields(command)...)...)
	}
	status := runJSON[api.GroupStatus](sh, c.withCertificate("alice", "group", "status", "team.a")...)
	require.Equal(t, []any{uint64(0), uint64(1), false, 2}, []any{status.FirstOffset, status.NextOffset, status.Sealed, len(status.Cursors)})

	sh.run(c.withCertificate("writer", "cursor", "delete", "team.a", "bob")...)
	sh.run(c.withCertificate("writer", "truncate", "team.a", "--before", "1")...)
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
	t.Parallel()
	c := startSecuredCluster(t, map[string]string{"stolen": "write", "kept": "read"})
	sh := c.shell
	c.runAsAdmin("group", "create", "events")
	c.appendLine("events", "first")
	follower, output := sh.start(c.withCertificate("stolen", "read", "events", "--follow")...)
	require.Equal(t, "first", readLine(t, output))

	path := filepath.Join(c.certDirectory, "client.stolen.crt")
	sh.requireFailure("lacks the admin role", c.withCertificate("stolen", "cert", "revoke", path)...)
	sh.requireFailure("certificate authority", c.withCertificate("admin", "cert", "revoke", filepath.Join(c.certDirectory, "ca.crt"))...)
	sh.requireFailure("invalid serial", c.withCertificate("admin", "cert", "revoke", "--serial", "xyz")...)
	c.runAsAdmin("cert", "revoke", path)
	require.Contains(t, c.runAsAdmin("cert", "list-revoked"), "stolen")
	require.EqualError(t, waitForExit(t, follower), "exit status 1")
	requireRefusal := func(node *devcluster.Node) {
		shell{t: t, addresses: []string{node.Address}}.requireFailure(`"stolen" with serial \w+ is revoked`, c.withCertificate("stolen", "read", "events")...)
	}
	for _, node := range c.Nodes {
		requireRefusal(node)
	}
	require.Equal(t, "first\n", sh.run(c.withCertificate("kept", "read", "events")...))

	// A node with a revoked certificate is cut off until it has a new one.
	c.runAsAdmin("cert", "revoke", filepath.Join(c.nodeDirectories[0], "node.crt"), "--addr", c.Nodes[1].Address)
	others := shell{t: t, addresses: c.Addresses()[1:]}
	countLiveNodes := func() (count int) {
		for _, node := range runJSON[clusterSummary](others, c.withCertificate("admin", "status")...).Nodes {
			if node.Live {
				count++
			}
		}
		return count
	}
	waitUntil(t, "the node is cut off", func() bool { return countLiveNodes() == 2 })
	sh.run("cert", "create-node", "127.0.0.1", "--overwrite", "--ca-dir", c.certDirectory, "--cert-dir", c.nodeDirectories[0])
	waitUntil(t, "the node returns", func() bool { return countLiveNodes() == 3 })

	// The list holds after a restart without the meta group.
	for _, node := range c.Nodes {
		require.NoError(t, node.Stop())
	}
	require.NoError(t, c.Nodes[1].Restart(t.Context()))
	requireRefusal(c.Nodes[1])
}

func TestFollowSurvivesOrFailsWhenTheAuthorityIsReplaced(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, nil)
	sh := c.shell
	c.runAsAdmin("group", "create", "events")
	c.appendLine("events", "first")
	forgottenDirectory := t.TempDir()
	sh.run("cert", "create-client", "admin", "--role", "read", "--ca-dir", c.certDirectory, "--cert-dir", forgottenDirectory)
	forgotten := sh.newCommand("read", "events", "--follow", "--cert-dir", forgottenDirectory)
	forgottenLog := collectOutput(t, forgotten)
	forgottenProcess := sh.startProcess(forgotten)
	_, output := sh.start(c.withCertificate("admin", "read", "events", "--follow")...)
	require.Equal(t, "first", readLine(t, output))

	authority := t.TempDir()
	sh.run("cert", "create-ca", "--cert-dir", authority)
	oldAuthority, newAuthority := readFile(t, filepath.Join(c.certDirectory, "ca.crt")), readFile(t, filepath.Join(authority, "ca.crt"))
	trust := func(authorities string) {
		for _, directory := range append([]string{c.certDirectory}, c.nodeDirectories...) {
			writeFile(t, directory, "ca.crt", authorities)
		}
	}
	trust(oldAuthority + newAuthority)
	sh.run("cert", "create-client", "admin", "--role", "admin", "--overwrite", "--ca-dir", authority, "--cert-dir", c.certDirectory)
	for _, directory := range c.nodeDirectories {
		sh.run("cert", "create-node", "127.0.0.1", "--overwrite", "--ca-dir", authority, "--cert-dir", directory)
	}
	trust(newAuthority)
	// Removing a CA closes its connections without a restart.
	require.EqualError(t, waitForExit(t, forgottenProcess), "exit status 1")
	for _, node := range c.Nodes {
		c.runAsAdmin("node", "safe-to-stop", node.Address, "--wait")
		require.NoError(t, node.Stop())
		require.NoError(t, node.StartProcess())
	}

	c.appendLine("events", "second")
	require.Equal(t, "second", readLine(t, output))
	require.Contains(t, forgottenLog(), "unknown authority")
}

func TestRevocationOfOwnCertificateReportsItsEffect(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, map[string]string{"own": "admin"})
	c.shell.requireFailure("has taken effect", c.withCertificate("own", "cert", "revoke", filepath.Join(c.certDirectory, "client.own.crt"))...)
	require.Contains(t, c.runAsAdmin("cert", "list-revoked"), "own")
	c.runAsAdmin("cert", "revoke", filepath.Join(c.certDirectory, "client.own.crt"))
	c.shell.requireFailure(`"own" with serial \w+ is revoked`, c.withCertificate("own", "cert", "revoke", "--serial", "abc")...)
}
