package promises

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/history"
)

const (
	// concurrentReadCount overlaps the round trips of checkReplicas, of which a run has tens of thousands.
	concurrentReadCount = 32
	// readStallTimeout is the duration of one read after which the goroutines are logged.
	readStallTimeout = 20 * time.Second
)

// sideFile identifies a file by its group and its content.
type sideFile struct {
	groupID uint64
	record  recordID
}

// checkReplicas reads every retained byte of every replica. It compares the reported
// sizes with its own sums, and each node's side directory with the large records that it served.
func (r *run) checkReplicas(groups []*client.Group) error {
	expectedFiles := map[string]map[sideFile]int{}
	for _, node := range r.cluster.Nodes {
		expectedFiles[node.Advertise] = map[sideFile]int{}
	}
	for _, group := range groups {
		status, err := group.GetStatus(r.ctx, client.ReadOptions{})
		if err != nil {
			return err
		}
		if limitBytes := status.Retention.GetMaxBytes(); limitBytes > 0 && status.LogSizeBytes > limitBytes {
			return fmt.Errorf("group %d holds %d bytes, over its limit of %d", group.ID(), status.LogSizeBytes, limitBytes)
		}
		if status.Retention.GetTruncateConsumed() && status.FirstOffset != status.Cursors[0].Offset {
			return fmt.Errorf("group %d starts at offset %d, not at its cursor %v", group.ID(), status.FirstOffset, status.Cursors[0])
		}
		for _, address := range status.Replicas {
			if err := r.checkReplica(group, address, status, expectedFiles[address]); err != nil {
				return fmt.Errorf("group %d on %s: %w", group.ID(), address, err)
			}
		}
	}
	for _, node := range r.cluster.Nodes {
		actual, err := readSideFiles(node)
		if expected := expectedFiles[node.Advertise]; err != nil || !maps.Equal(expected, actual) {
			return fmt.Errorf("node %d has side files %v, expected %v, error: %w", node.Index, actual, expected, err)
		}
	}
	return nil
}

func (r *run) checkReplica(group *client.Group, address string, leaderStatus *api.GroupStatus, expectedFiles map[sideFile]int) error {
	options := client.ReadOptions{Follower: true, Address: address}
	status, err := group.GetStatus(r.ctx, options)
	if err != nil || status.FirstOffset != leaderStatus.FirstOffset || status.NextOffset != leaderStatus.NextOffset {
		return fmt.Errorf("status %v differs from the leader's %v, error: %w", status, leaderStatus, err)
	}
	var mutex sync.Mutex
	var inlineBytes, sideBytes, sideFileCount uint64
	err = r.visitRecords(group, options, status, func(offset uint64, record *api.Record, data []byte) {
		id := r.recordRead(group.ID(), offset, data)
		mutex.Lock()
		defer mutex.Unlock()
		inlineBytes += uint64(len(record.Metadata))
		if len(data) < api.SideloadThresholdBytes {
			inlineBytes += uint64(len(data))
			return
		}
		sideBytes += uint64(len(data))
		sideFileCount++
		expectedFiles[sideFile{group.ID(), id}]++
	})
	if err != nil {
		return err
	}
	if status.InlineBytes != inlineBytes || status.SideBytes != sideBytes || status.SideFileCount != sideFileCount || status.LogSizeBytes != inlineBytes+sideBytes {
		r.t.Errorf("%s reports %v, but has %d inline bytes and %d bytes in %d files", address, status, inlineBytes, sideBytes, sideFileCount)
	}
	return nil
}

// visitRecords makes one ReadRecord call for each offset in the range of status. It calls visit concurrently.
func (r *run) visitRecords(group *client.Group, options client.ReadOptions, status *api.GroupStatus, visit func(offset uint64, record *api.Record, data []byte)) error {
	logStall := sync.OnceFunc(func() { r.logStall(r.cluster.FindNode(options.Address)) })
	readers, ctx := errgroup.WithContext(r.ctx)
	readers.SetLimit(concurrentReadCount)
	for offset := status.FirstOffset; offset < status.NextOffset; offset++ {
		readers.Go(func() error {
			watchdog := time.AfterFunc(readStallTimeout, logStall)
			var data bytes.Buffer
			startTime := time.Now()
			record, err := group.ReadRecord(ctx, offset, &data, options)
			if !watchdog.Stop() {
				logStall() // It waits for the watchdog's call, which must not outlive the test.
			}
			if err != nil {
				return fmt.Errorf("the read of offset %d in [%d, %d) failed after %s: %w", offset, status.FirstOffset, status.NextOffset, time.Since(startTime), err)
			}
			visit(offset, record, data.Bytes())
			return nil
		})
	}
	return readers.Wait()
}

// logStall logs the goroutines of this process, and the goroutines and metrics of node.
func (r *run) logStall(node *devcluster.Node) {
	var dump bytes.Buffer
	_ = pprof.Lookup("goroutine").WriteTo(&dump, 1) // A bytes.Buffer never fails.
	httpClient := http.Client{Timeout: readStallTimeout}
	for _, path := range []string{"/debug/pprof/goroutine?debug=1", "/metrics"} {
		response, err := httpClient.Get("http://" + node.Address + path)
		if err == nil {
			_, err = dump.ReadFrom(response.Body)
			response.Body.Close()
		}
		fmt.Fprintf(&dump, "end of %s, error: %v\n", path, err)
	}
	r.t.Logf("a read on node %d has taken %s:\n%s", node.Index, readStallTimeout, &dump)
}

func readSideFiles(node *devcluster.Node) (map[sideFile]int, error) {
	paths, err := filepath.Glob(filepath.Join(node.Directory, "side", "*"))
	if err != nil {
		return nil, err
	}
	files := map[sideFile]int{}
	for _, path := range paths {
		var groupID, index, term uint64
		if _, err := fmt.Sscanf(filepath.Base(path), "g%d-i%d-t%d.payload", &groupID, &index, &term); err != nil {
			return nil, fmt.Errorf("unexpected file %s: %w", path, err)
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		files[sideFile{groupID, identifyRecord(data)}]++
	}
	return files, nil
}

// The first read is delayed until all others have started, which a sequential check never reaches.
func TestReplicaCheckReadsEveryRecordConcurrently(t *testing.T) {
	t.Parallel()
	const recordCount = 3 * concurrentReadCount
	r := startRun(t, 1, 3)
	ctx, cancel := context.WithTimeout(r.ctx, convergenceTimeout)
	defer cancel()
	var readCount atomic.Int64
	barrier, releaseBarrier := context.WithCancel(ctx)
	defer releaseBarrier()
	delayFirstRead := func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
		if method == api.Log_ReadRecord_FullMethodName {
			switch readCount.Add(1) {
			case 1:
				<-barrier.Done()
			case recordCount:
				releaseBarrier()
			}
		}
		return open(ctx, description, conn, method, options...)
	}
	r.ctx, r.client = ctx, devtest.NewClient(t, client.Config{Addresses: r.addresses, DialOptions: []grpc.DialOption{grpc.WithStreamInterceptor(delayFirstRead)}})
	group := r.createGroup("g", 3, &api.Retention{})
	var expected, actual []history.Record
	for offset := range uint64(recordCount) {
		id := r.allocateRecord(100)
		_, err := group.Append(ctx, id.generateData())
		require.NoError(t, err)
		expected = append(expected, history.Record{Content: id.getContent(), Offset: offset})
	}
	status, err := group.GetStatus(ctx, client.ReadOptions{})
	require.NoError(t, err)
	require.NoError(t, r.checkReplica(group, status.Leader, status, nil))
	for _, operation := range r.groups[group.ID()].Operations {
		actual = append(actual, operation.Records...)
	}
	require.ElementsMatch(t, expected, actual)
}
