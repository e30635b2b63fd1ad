package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

func TestStaleRouteDoesNotHideARecreatedGroup(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	deleted := f.createGroup()
	staleRoute := deleted.GetRoute()
	staleRoute.Stale = true
	require.NoError(t, deleted.Delete(f.ctx, false))
	current := f.createGroup()
	// openGroup gives the stale route to the first staleCount lookups of a new client.
	openGroup := func(staleCount int) *client.Group {
		remaining := make(chan struct{}, staleCount)
		return f.reopen(current, client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
			func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
				err := invoker(ctx, method, request, response, connection, options...)
				if method == api.Cluster_ResolveGroups_FullMethodName {
					select {
					case remaining <- struct{}{}:
						response.(*api.Routes).Routes = []*api.Route{staleRoute}
					default:
					}
				}
				return err
			})}})
	}
	require.Equal(t, current.ID(), openGroup(1).ID())
	_, err := openGroup(1000).Append(f.ctx, []byte("record"))
	requireRefused(t, err, api.Code_CODE_UNAVAILABLE)
}

func TestLookupOfAnotherIDDoesNotConfirmAStaleRoute(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	deleted := f.createGroup()
	staleRoute := deleted.GetRoute()
	staleRoute.Stale = true
	require.NoError(t, deleted.Delete(f.ctx, false))
	var isOpen atomic.Bool
	var lookupCount atomic.Int32
	group := f.reopen(f.createGroup(), client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(
		func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
			err := invoker(ctx, method, request, response, connection, options...)
			if method == api.Cluster_ResolveGroups_FullMethodName && isOpen.Load() {
				lookupCount.Add(1)
			} else if method == api.Cluster_ResolveGroups_FullMethodName {
				response.(*api.Routes).Routes = []*api.Route{staleRoute}
			}
			return err
		})}})
	isOpen.Store(true)
	// The second lookup starts after the handle has taken in the first.
	for isLast := false; !isLast; {
		isLast = lookupCount.Load() >= 2
		_, err := group.Append(f.ctx, []byte("record"))
		requireRefused(t, err, api.Code_CODE_UNAVAILABLE)
	}
}
