package client_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// sourceRecorder records the node that has last delivered records, by gRPC method.
type sourceRecorder struct{ addresses sync.Map }

func (r *sourceRecorder) getSource(method string) any {
	address, _ := r.addresses.Load(method)
	return address
}

func (r *sourceRecorder) buildDialOptions() []grpc.DialOption {
	return []grpc.DialOption{
		grpc.WithUnaryInterceptor(func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, call grpc.UnaryInvoker, options ...grpc.CallOption) error {
			r.addresses.Store(method, strings.TrimPrefix(connection.Target(), "passthrough:///"))
			return call(ctx, method, request, response, connection, options...)
		}),
		grpc.WithStreamInterceptor(func(ctx context.Context, description *grpc.StreamDesc, connection *grpc.ClientConn, method string,
			streamer grpc.Streamer, options ...grpc.CallOption,
		) (grpc.ClientStream, error) {
			return streamHooks{method: method, afterReceive: func(message any) error {
				if response, isSubscription := message.(*api.SubscribeResponse); !isSubscription || len(response.Events) > 0 {
					r.addresses.Store(method, strings.TrimPrefix(connection.Target(), "passthrough:///"))
				}
				return nil
			}}.intercept(ctx, description, connection, method, streamer, options...)
		}),
	}
}

// nearbyReader follows one group with its own client.
type nearbyReader struct {
	sourceRecorder
	fixture      *fixture
	group        *client.Group
	subscription *client.Subscription
	nextOffset   uint64
}

func (f *fixture) startNearbyReader(group *client.Group, config client.Config) *nearbyReader {
	r := &nearbyReader{fixture: f, nextOffset: f.getStatus(group).NextOffset}
	config.DialOptions = r.buildDialOptions()
	c := f.newClient(config)
	var err error
	r.group, err = c.OpenGroup(f.ctx, group.Name())
	require.NoError(f.t, err)
	r.subscription = c.Subscribe()
	r.subscription.Add(r.group, r.nextOffset)
	return r
}

// receiveRecord appends a record, requires it to be the subscription's next one, and returns the node that delivered it.
func (r *nearbyReader) receiveRecord() any {
	r.fixture.append(r.group, "record")
	event, err := r.subscription.Receive(r.fixture.ctx)
	require.NoError(r.fixture.t, err)
	require.NoError(r.fixture.t, event.Err)
	require.Len(r.fixture.t, event.Page.Records, 1)
	require.Equal(r.fixture.t, r.nextOffset, event.Page.Records[0].Offset)
	r.nextOffset++
	return r.getSource(api.Log_Subscribe_FullMethodName)
}

func (f *fixture) waitUntil(condition func() bool) {
	for !condition() {
		require.NoError(f.t, f.ctx.Err())
		time.Sleep(50 * time.Millisecond)
	}
}

func startZoneFixture(t *testing.T) *fixture {
	return startFixture(t, devcluster.Config{FaultLayer: true, ConfigureNode: func(index int, _ string) (devcluster.NodeOptions, error) {
		return devcluster.NodeOptions{ExtraArgs: []string{"--zone", fmt.Sprint("zone-", index)}}, nil
	}})
}

func (f *fixture) findFollower(group *client.Group) *devcluster.Node {
	return f.cluster.Nodes[(f.findLeader(group).Index+1)%len(f.cluster.Nodes)]
}

func (f *fixture) appendSideloaded(group *client.Group) (*api.Record, []byte) {
	data := generateData(1, 1<<20)
	page, err := group.Read(f.ctx, f.append(group, string(data)).Offset, client.ReadOptions{})
	require.NoError(f.t, err)
	require.True(f.t, page.Records[0].Sideloaded)
	return page.Records[0], data
}

func TestReadsPreferTheNearestReplica(t *testing.T) {
	f := startZoneFixture(t)
	group := f.createGroup()
	record, data := f.appendSideloaded(group)
	near := f.findFollower(group)
	for _, config := range []client.Config{
		{Zone: fmt.Sprint("zone-", near.Index)},
		{LocalAddress: near.Address, Zone: fmt.Sprint("zone-", (near.Index+1)%3)},
		{LocalAddress: strings.Replace(near.Address, "127.0.0.1", "localhost", 1)},
	} {
		reader := f.startNearbyReader(group, config)
		f.waitUntil(func() bool { return reader.receiveRecord() == near.Address })
		// Consecutive successes exclude a random choice. A starved machine causes a failover now and then.
		successCount := 0
		f.waitUntil(func() bool {
			_, err := reader.group.Read(f.ctx, 0, client.ReadOptions{Follower: true})
			require.NoError(t, err)
			isNear := reader.getSource(api.Log_Read_FullMethodName) == near.Address
			require.NoError(t, reader.group.WriteData(f.ctx, record, io.Discard))
			isNear = isNear && reader.getSource(api.Log_ReadRecord_FullMethodName) == near.Address
			var downloaded bytes.Buffer
			_, err = reader.group.ReadRecord(f.ctx, record.Offset, &downloaded, client.ReadOptions{})
			require.NoError(t, err)
			require.True(t, bytes.Equal(data, downloaded.Bytes()))
			if successCount++; !isNear || reader.getSource(api.Log_ReadRecord_FullMethodName) != near.Address {
				successCount = 0
			}
			return successCount == 8
		})
		_, err := reader.group.ReadRecord(f.ctx, reader.nextOffset, io.Discard, client.ReadOptions{})
		requireRefused(t, err, api.Code_CODE_NOT_WRITTEN)
		reader.subscription.Close()
	}
}

func TestReadersLeaveAFailedLocalReplicaAndReturn(t *testing.T) {
	f := startZoneFixture(t)
	group := f.createGroup()
	local := f.findFollower(group)
	reader := f.startNearbyReader(group, client.Config{LocalAddress: local.Address})
	f.waitUntil(func() bool { return reader.receiveRecord() == local.Address })

	devtest.KillNodes(t, local)
	require.NotEqual(t, local.Address, reader.receiveRecord())
	require.NoError(t, local.Restart(f.ctx))
	f.waitUntil(func() bool { return reader.receiveRecord() == local.Address })

	// A replica that answers and stores nothing serves no download of a later record.
	require.NoError(t, local.SetDiskFaults(f.ctx, faultfs.Faults{Rules: []faultfs.Rule{{Operations: []faultfs.Operation{faultfs.OperationSync}, Stall: true}}}))
	record, _ := f.appendSideloaded(group)
	require.NoError(t, reader.group.WriteData(f.ctx, record, io.Discard))
	require.NotEqual(t, local.Address, reader.getSource(api.Log_ReadRecord_FullMethodName))
	require.NoError(t, local.SetDiskFaults(f.ctx, faultfs.Faults{}))
}

func TestReadersWithoutALocationSpread(t *testing.T) {
	f := startFixture(t, devcluster.Config{})
	var recorder sourceRecorder
	group := f.reopen(f.createGroup(), client.Config{DialOptions: recorder.buildDialOptions()})
	f.appendSideloaded(group)
	tailSources, downloadSources := map[any]bool{}, map[any]bool{}
	for range 60 { // A fair choice omits a replica with a probability below 1e-10.
		for record, err := range group.Tail(f.ctx, 0) {
			require.NoError(t, err)
			require.NoError(t, group.WriteData(f.ctx, record, io.Discard))
			break
		}
		tailSources[recorder.getSource(api.Log_Subscribe_FullMethodName)] = true
		downloadSources[recorder.getSource(api.Log_ReadRecord_FullMethodName)] = true
	}
	require.Len(t, tailSources, 3)
	require.Len(t, downloadSources, 3)
}
