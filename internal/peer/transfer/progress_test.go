package transfer

import (
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/scheduler"
)

type throttledConn struct {
	net.Conn
	bytesPerSecond int
}

func (c throttledConn) Read(data []byte) (int, error) {
	time.Sleep(time.Second / 10)
	return c.Conn.Read(data[:min(len(data), c.bytesPerSecond/10)])
}

func TestChunkDeadlineFollowsProgress(t *testing.T) {
	for name, test := range map[string]struct {
		bytesPerSecond int
		hasFallback    bool
		expected       error
	}{
		"slow link":                   {64 << 10, false, nil},
		"slow source with a fallback": {64 << 10, true, os.ErrDeadlineExceeded},
		"trickling source":            {100, false, os.ErrDeadlineExceeded},
	} {
		t.Run(name, func(t *testing.T) {
			runOnMemnet(t, 3, nil, func(t *testing.T, c *testCluster) {
				manifest, n := stageWithoutStore3(t, c, 1, generateData(1, mib)), c.nodes[3]
				request := &pb.BulkMessage{Kind: pb.BulkMessage_KIND_FETCH, GroupId: testGroupID, Manifest: manifest}
				conn, _, err := n.openStream(t.Context(), 1, peerTimeout, request, pb.BulkMessage_KIND_ACCEPT)
				require.NoError(t, err)
				defer conn.end(false)
				owner := n.claims.tryClaim(t.Context(), payloadKey{groupID: testGroupID, uploadID: string(manifest.UploadId)})
				defer owner.release()
				require.NoError(t, n.createFile(owner, mib, scheduler.ClassCatchUp))
				err = n.downloadChunk(t.Context(), throttledConn{conn, test.bytesPerSecond}, manifest, owner, getSourceTimeout(test.hasFallback))
				require.ErrorIs(t, err, test.expected)
			})
		})
	}
}
