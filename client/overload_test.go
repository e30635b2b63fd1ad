package client_test

import (
	"context"
	"io"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestEveryKindOfReadWaitsForASlot(t *testing.T) {
	t.Parallel()
	const slotCount, slotTimeout = 1024, 500 * time.Millisecond
	f := startFixture(t, devcluster.Config{})
	group := f.createGroup()
	f.append(group, "first")
	type blockKey struct{}
	var startedCount atomic.Int64
	var gate sync.WaitGroup
	gate.Add(1)
	block := func(ctx context.Context) {
		if ctx.Value(blockKey{}) != nil {
			startedCount.Add(1)
			gate.Wait()
		}
	}
	options := client.ReadOptions{Address: f.getStatus(group).Leader}
	group = f.reopen(group, client.Config{DialOptions: []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
			block(ctx)
			return invoke(ctx, method, request, response, conn, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, conn *grpc.ClientConn, method string, open grpc.Streamer, options ...grpc.CallOption) (grpc.ClientStream, error) {
			block(ctx)
			return open(ctx, description, conn, method, options...)
		}),
	}})
	f.getStatus(group)
	ctx, start := context.WithValue(f.ctx, blockKey{}, true), time.Now()
	var reads errgroup.Group
	for range slotCount / 2 {
		reads.Go(func() error { _, err := group.Read(ctx, 0, options); return err })
		reads.Go(func() error { _, err := group.ReadRecord(ctx, 0, io.Discard, options); return err })
		reads.Go(func() error { _, err := group.FindOffset(ctx, start, options); return err })
		reads.Go(func() error { _, err := group.GetStatus(ctx, options); return err })
		reads.Go(func() error { _, err := group.LookupKey(ctx, "key"); return err })
	}
	time.Sleep(slotTimeout / 2)
	count, roundCount := startedCount.Load(), 1+int64(time.Since(start)/slotTimeout)
	gate.Done()
	require.NoError(t, reads.Wait())
	require.LessOrEqual(t, count, roundCount*slotCount)
}
