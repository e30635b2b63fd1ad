package records

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// A leader's failure ends the upload, as a pause of the input for 30 s does.
func TestAppendFromPipeOutlastsInterruptedUpload(t *testing.T) {
	devtest.RunInParallel(t)
	sh, cluster := clitest.StartCluster(t, devcluster.Config{})
	sh.Run("group", "create", "g")
	leader, data := cluster.FindNode(sh.GetGroupStatus("g").Leader), clitest.GenerateData(1, 12<<20)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	uploader := sh
	uploader.Stdin = reader
	process, _ := uploader.Start("append", "g")
	require.NoError(t, reader.Close())
	_, err = writer.WriteString(data[:8<<20])
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	_, err = writer.WriteString(data[8<<20:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, clitest.WaitForExit(t, process))
	clitest.RequireSameBytes(t, data, sh.Run("read", "g", "--raw"))
}
