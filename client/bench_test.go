package client_test

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/api/codec"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
)

// sinkServer acknowledges everything at once and stores nothing, so that the
// benchmarks measure the client and gRPC alone.
type sinkServer struct {
	api.UnimplementedLogServer
	api.UnimplementedClusterServer
	addresses    []string
	requestCount atomic.Int64
}

func (s *sinkServer) ResolveGroups(_ context.Context, request *api.ResolveGroupsRequest) (*api.Routes, error) {
	routes := &api.Routes{}
	for _, name := range request.Groups {
		index, err := strconv.Atoi(name)
		if err != nil {
			return nil, err
		}
		routes.Routes = append(routes.Routes, &api.Route{GroupId: uint64(index + 2), Replicas: s.addresses, Leader: s.addresses[index%len(s.addresses)]})
	}
	return routes, nil
}

func (s *sinkServer) AppendStream(stream api.Log_AppendStreamServer) error {
	for {
		message, err := stream.Recv()
		if err != nil {
			return err
		}
		s.requestCount.Add(int64(len(message.Requests)))
		responses := &api.AppendResponses{}
		for _, request := range message.Requests {
			responses.Responses = append(responses.Responses, &api.AppendResponse{RequestId: request.RequestId})
		}
		if err := stream.Send(responses); err != nil {
			return err
		}
	}
}

func (s *sinkServer) Upload(stream api.Log_UploadServer) error {
	var message codec.Raw
	defer message.Free()
	for _, response := range []*api.UploadResponse{
		{Step: &api.UploadResponse_Ready{Ready: &api.UploadReady{}}},
		{Step: &api.UploadResponse_Staged{Staged: &api.UploadStaged{}}},
		{Step: &api.UploadResponse_Result{Result: &api.AppendResponse{}}},
	} {
		// Only the benchmark's data messages are longer than 1 KiB.
		for isData := true; isData; isData = message.Len() > 1<<10 {
			if err := stream.RecvMsg(&message); err != nil {
				return err
			}
		}
		if err := stream.Send(response); err != nil {
			return err
		}
	}
	return nil
}

func openSinkGroups(b *testing.B, nodeCount, groupCount int) (*sinkServer, []*client.Group) {
	sink := &sinkServer{}
	server := grpc.NewServer(append(codec.ServerOptions(), grpc.StaticStreamWindowSize(1<<20), grpc.StaticConnWindowSize(32<<20))...)
	api.RegisterLogServer(server, sink)
	api.RegisterClusterServer(server, sink)
	b.Cleanup(server.Stop)
	var listeners []net.Listener
	for range nodeCount {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(b, err)
		listeners, sink.addresses = append(listeners, listener), append(sink.addresses, listener.Addr().String())
	}
	for _, listener := range listeners {
		go func() { _ = server.Serve(listener) }()
	}
	c := devtest.NewClient(b, client.Config{Addresses: sink.addresses})
	names := make([]string, groupCount)
	for i := range names {
		names[i] = strconv.Itoa(i)
	}
	groups, err := c.OpenGroups(b.Context(), names)
	require.NoError(b, err)
	return sink, groups
}

// BenchmarkAppendAsync sends 256-byte records to Zipf-distributed groups from four goroutines.
func BenchmarkAppendAsync(b *testing.B) {
	for _, size := range []struct{ nodeCount, groupCount int }{{3, 200}, {3, 20000}, {300, 20000}} {
		b.Run(fmt.Sprintf("nodes=%d/groups=%d", size.nodeCount, size.groupCount), func(b *testing.B) {
			const writerCount = 4
			sink, groups := openSinkGroups(b, size.nodeCount, size.groupCount)
			data, ctx := make([]byte, 256), b.Context()
			var pending sync.WaitGroup
			done := func(_ client.AppendResult, err error) {
				if err != nil {
					b.Error(err)
				}
				pending.Done()
			}
			pending.Add(b.N)
			b.ResetTimer()
			for writer := range writerCount {
				go func() {
					zipf := rand.NewZipf(rand.New(rand.NewPCG(1, uint64(writer))), 1.01, 1, uint64(len(groups)-1))
					for i := writer; i < b.N; i += writerCount {
						groups[zipf.Uint64()].AppendAsync(ctx, data, done)
					}
				}()
			}
			pending.Wait()
			b.ReportMetric(float64(b.N)/b.Elapsed().Seconds(), "appends/s")
			b.ReportMetric(float64(b.N)/float64(sink.requestCount.Load()), "appends/request")
		})
	}
}

// BenchmarkAppend measures the round trip of one blocking append.
func BenchmarkAppend(b *testing.B) {
	_, groups := openSinkGroups(b, 1, 1)
	data := make([]byte, 256)
	for b.Loop() {
		_, err := groups[0].Append(b.Context(), data)
		require.NoError(b, err)
	}
}

func BenchmarkUpload(b *testing.B) {
	_, groups := openSinkGroups(b, 1, 1)
	data := generateData(1, 32<<20)
	b.SetBytes(int64(len(data)))
	b.ResetTimer()
	b.RunParallel(func(iterations *testing.PB) {
		for iterations.Next() {
			if _, err := groups[0].Upload(b.Context(), bytes.NewReader(data), int64(len(data))); err != nil {
				b.Error(err)
			}
		}
	})
}
