package security

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

func TestAdminOfAPrefixRecoversItsGroup(t *testing.T) {
	devtest.RunInParallel(t)
	c := startSecuredCluster(t, map[string]string{"owner": "admin:team."})
	c.runAsAdmin("group", "create", "team.a", "other")
	c.appendLine("team.a", "record")
	clitest.WaitUntil(t, "every replica has the record", func() bool {
		_, _, err := c.shell.TryRun(c.withCertificate("admin", "verify")...)
		return err == nil
	})
	clitest.ReplaceWithEmptyNodes(t, c.Nodes[1:]...)
	c.runAsAdmin("recover", "meta", "--accept-data-loss")
	c.shell.RequireFailure("lacks the", c.withCertificate("owner", "recover", "group", "other", "--accept-data-loss")...)
	c.shell.Run(c.withCertificate("owner", "recover", "group", "team.a", "--accept-data-loss")...)
	require.Equal(t, "record\n", c.runAsAdmin("read", "team.a"))
}
