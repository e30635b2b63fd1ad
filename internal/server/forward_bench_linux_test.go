package server

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// benchmarkEntry is one node as a client without routing sees it.
type benchmarkEntry struct {
	*testing.B
	address string
	log     api.LogClient
}

func (e benchmarkEntry) sendHTTP(method, path string, body []byte) {
	request, err := http.NewRequest(method, "http://"+e.address+"/v1/groups/g"+path, bytes.NewReader(body))
	require.NoError(e, err)
	response, err := http.DefaultClient.Do(request)
	require.NoError(e, err)
	defer response.Body.Close()
	_, err = io.Copy(io.Discard, response.Body)
	require.NoError(e, err)
	require.Equal(e, http.StatusOK, response.StatusCode)
}

func (e benchmarkEntry) upload(data []byte) {
	stream, err := e.log.Upload(e.Context())
	require.NoError(e, err)
	header := &api.UploadHeader{Group: "g", SizeBytes: new(uint64(len(data)))}
	require.NoError(e, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Header{Header: header}}))
	for chunk := range slices.Chunk(data, api.MaxChunkBytes) {
		require.NoError(e, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Data{Data: chunk}}))
	}
	require.NoError(e, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Finish{Finish: &api.UploadFinish{}}}))
	require.NoError(e, stream.Send(&api.UploadRequest{Step: &api.UploadRequest_Commit{Commit: &api.UploadCommit{}}}))
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorIs(e, err, io.EOF)
}

func (e benchmarkEntry) download() {
	stream, err := e.log.ReadRecord(e.Context(), &api.ReadRecordRequest{Group: "g"})
	for err == nil {
		_, err = stream.Recv()
	}
	require.ErrorIs(e, err, io.EOF)
}

func (e benchmarkEntry) appendPipelined(data []byte, count int) {
	stream, err := e.log.AppendStream(e.Context())
	require.NoError(e, err)
	message := &api.AppendRequests{Requests: slices.Repeat([]*api.AppendRequest{newRecordAppend(data)}, 100)}
	for range count / len(message.Requests) {
		require.NoError(e, stream.Send(message))
	}
	require.NoError(e, stream.CloseSend())
	for count > 0 {
		responses, err := stream.Recv()
		require.NoError(e, err)
		require.False(e, slices.ContainsFunc(responses.Responses, func(response *api.AppendResponse) bool { return response.Error != nil }))
		count -= len(responses.Responses)
	}
}

// BenchmarkForwarding sends each request to the leader, and to a node without a replica.
func BenchmarkForwarding(b *testing.B) {
	cluster := devtest.StartCluster(b, devcluster.Config{NodeCount: 4})
	openEntry := func(b *testing.B, address string) benchmarkEntry {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()))
		require.NoError(b, err)
		b.Cleanup(func() { conn.Close() })
		return benchmarkEntry{b, address, api.NewLogClient(conn)}
	}
	sumCPUSeconds := func() (seconds float64) {
		for _, node := range cluster.Nodes {
			process, _ := procfs.NewProc(node.PID())
			status, _ := process.Stat()
			seconds += status.CPUTime()
		}
		return seconds
	}
	small, large, first := generateBytes(1, 256), generateBytes(2, 64<<20), openEntry(b, cluster.Nodes[0].Address)
	first.sendHTTP("PUT", "", nil)
	first.upload(large)
	status, err := first.log.GetGroup(b.Context(), &api.GetGroupRequest{Group: "g"})
	require.NoError(b, err)
	outsider := slices.DeleteFunc(cluster.Addresses(), func(address string) bool { return slices.Contains(status.Replicas, address) })[0]
	for _, load := range []struct {
		name string
		run  func(benchmarkEntry)
	}{
		{"small/grpc", func(e benchmarkEntry) {
			_, err := e.log.Append(e.Context(), newRecordAppend(small))
			require.NoError(e, err)
		}},
		{"small/http", func(e benchmarkEntry) { e.sendHTTP("POST", "/records", small) }},
		{"small/stream-of-10000", func(e benchmarkEntry) { e.appendPipelined(small, 10_000) }},
		{"large/upload-grpc", func(e benchmarkEntry) { e.upload(large) }},
		{"large/upload-http", func(e benchmarkEntry) { e.sendHTTP("POST", "/records", large) }},
		{"large/download-grpc", benchmarkEntry.download},
		{"large/download-http", func(e benchmarkEntry) { e.sendHTTP("GET", "/records/0", nil) }},
	} {
		for _, path := range [][2]string{{"direct", status.Leader}, {"forwarded", outsider}} {
			b.Run(load.name+"/"+path[0], func(b *testing.B) {
				entry, startSeconds := openEntry(b, path[1]), sumCPUSeconds()
				for b.Loop() {
					load.run(entry)
				}
				b.ReportMetric(1000*(sumCPUSeconds()-startSeconds)/float64(b.N), "cluster-cpu-ms/op")
			})
		}
	}
}
