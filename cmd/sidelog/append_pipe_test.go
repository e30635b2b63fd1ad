package main

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// A leader's failure ends the upload, as a pause of the input for 30 s does.
func TestAppendFromPipeOutlastsInterruptedUpload(t *testing.T) {
	t.Parallel()
	sh, cluster := startCluster(t, devcluster.Config{})
	sh.run("group", "create", "g")
	leader, data := cluster.FindNode(sh.getGroupStatus("g").Leader), generateData(1, 12<<20)
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	uploader := sh
	uploader.stdin = reader
	process, _ := uploader.start("append", "g")
	require.NoError(t, reader.Close())
	_, err = writer.WriteString(data[:8<<20])
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	_, err = writer.WriteString(data[8<<20:])
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	require.NoError(t, waitForExit(t, process))
	requireSameBytes(t, data, sh.run("read", "g", "--raw"))
}
