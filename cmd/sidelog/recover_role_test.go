package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAdminOfAPrefixRecoversItsGroup(t *testing.T) {
	t.Parallel()
	c := startSecuredCluster(t, map[string]string{"owner": "admin:team."})
	c.runAsAdmin("group", "create", "team.a", "other")
	c.appendLine("team.a", "record")
	waitUntil(t, "every replica has the record", func() bool {
		_, _, err := c.shell.tryRun(c.withCertificate("admin", "verify")...)
		return err == nil
	})
	replaceWithEmptyNodes(t, c.Nodes[1:]...)
	c.runAsAdmin("recover", "meta", "--accept-data-loss")
	c.shell.requireFailure("lacks the", c.withCertificate("owner", "recover", "group", "other", "--accept-data-loss")...)
	c.shell.run(c.withCertificate("owner", "recover", "group", "team.a", "--accept-data-loss")...)
	require.Equal(t, "record\n", c.runAsAdmin("read", "team.a"))
}
