package promises

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/history"
)

const fileRemovalTimeout = 10 * time.Second

// TestLargeRecordsAndSkipsSurviveCrashes keeps uploads running during truncation,
// so that new payloads overwrite dropped files and others are freed in steps.
func TestLargeRecordsAndSkipsSurviveCrashes(t *testing.T) {
	runSeeds(t, runLargeSeed)
}

func runLargeSeed(t *testing.T, seed uint64) {
	r := startRun(t, seed, 3)
	defer r.checkHistory()
	groups := []*client.Group{r.createGroup("skipped", 3, &api.Retention{})}
	load := r.newLoad()
	defer load.stop()
	for index := range 2 {
		group := r.createGroup(fmt.Sprint("large", index), 3, &api.Retention{})
		groups = append(groups, group)
		load.startClients(1, []*client.Group{group}, (*testClient).replaceLargeRecord)
		load.startClients(1, groups[:1], (*testClient).appendRecord, (*testClient).dropRecords, (*testClient).skipOffsets, (*testClient).readPage)
	}

	operator := r.newTestClient()
	operator.injectFaults(crashFaults, *faultDuration)
	load.stop()
	r.sealGroups(operator, groups)
	r.waitUntil("replicas and side files equal the logs", func() error { return r.checkReplicas(groups) })
	r.waitUntil("verify finds no error", r.verifyCluster)
	operator.checkFileRemoval(groups)
	r.requireSuccesses("large append", "large read", "append", "truncate", "skip")
}

// replaceLargeRecord appends 8 to 64 MiB, mostly under 16 MiB. It then drops all
// but the last two records, after it has read the oldest one from a random node.
func (c *testClient) replaceLargeRecord(ctx context.Context, group *client.Group) {
	maxExtraBytes := []int{8 << 20, 8 << 20, 8 << 20, 56 << 20}[c.random.IntN(4)]
	_ = c.sendRecord(ctx, "large append", group, c.beginAppend(c.allocateRecord(8<<20+c.random.IntN(maxExtraBytes))))
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 4*time.Second)
	defer cancel()
	status := c.getStatus(ctx, group)
	if status.GetNextOffset() <= status.GetFirstOffset()+2 {
		return
	}
	var data bytes.Buffer
	_, err := group.ReadRecord(ctx, status.FirstOffset, &data, client.ReadOptions{Follower: true, Address: c.chooseAddress()})
	if c.countResult("large read", err); err == nil {
		c.recordRead(group.ID(), status.FirstOffset, data.Bytes())
	}
	c.truncateWithCursor(ctx, group, status.NextOffset-2)
}

func (c *testClient) dropRecords(ctx context.Context, group *client.Group) {
	if status := c.getStatus(ctx, group); status != nil {
		c.truncateWithCursor(ctx, group, status.NextOffset)
	}
}

func (c *testClient) truncateWithCursor(ctx context.Context, group *client.Group, beforeOffset uint64) {
	if _, err := group.SetCursor(ctx, cursorName, beforeOffset); err == nil {
		c.sendTruncation(ctx, group, beforeOffset)
	}
}

// skipOffsets races with appends, after which it must be refused.
func (c *testClient) skipOffsets(ctx context.Context, group *client.Group) {
	toOffset := c.getStatus(ctx, group).GetNextOffset() + c.random.Uint64N(100)
	call := history.Operation{Kind: history.KindSkip, CallTime: c.advanceClock(), Offset: toOffset}
	_, err := group.Skip(ctx, toOffset)
	c.endOperation(group.ID(), call, err)
	c.countResult("skip", err)
}

// checkFileRemoval truncates everything while an upload is stalled, which makes the nodes keep dropped files longest.
func (c *testClient) checkFileRemoval(groups []*client.Group) {
	group := c.createGroup("stalled", 3, &api.Retention{})
	reader, writer := io.Pipe()
	var upload sync.WaitGroup
	defer upload.Wait()
	defer writer.CloseWithError(io.ErrClosedPipe)
	upload.Go(func() {
		_, err := group.UploadStream(c.ctx, reader)
		_ = reader.CloseWithError(err)
	})
	_, err := writer.Write(make([]byte, 8<<20))
	require.NoError(c.t, err)

	var paths []string
	for _, node := range c.cluster.Nodes {
		paths = append(paths, c.listPayloadPaths(node)...)
	}
	require.NotEmpty(c.t, paths)
	for _, group := range groups {
		c.dropRecords(c.ctx, group)
	}
	startTime := time.Now()
	for ; len(paths) > 0; time.Sleep(pollInterval) {
		require.Less(c.t, time.Since(startTime), fileRemovalTimeout, "truncated files are left: %q", paths)
		paths = slices.DeleteFunc(paths, func(path string) bool {
			_, err := os.Stat(path)
			return os.IsNotExist(err)
		})
	}
	c.t.Logf("truncated files were gone after %v", time.Since(startTime))
}

func (r *run) listPayloadPaths(node *devcluster.Node) []string {
	paths, err := filepath.Glob(filepath.Join(node.Directory, "side", "g*.payload"))
	require.NoError(r.t, err)
	return paths
}
