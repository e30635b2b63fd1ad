package databasetest

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/storage/faultfs"
	"github.com/milvale/sidelog/internal/testing/clitest"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
)

// nearbyFixture is a group whose reader runs on the machine of a follower.
type nearbyFixture struct {
	*testing.T
	ctx            context.Context
	network        *faultnet.Network
	cluster        *devcluster.Cluster
	follower       *devcluster.Node
	spareAddress   string
	writer, reader *client.Group
	subscription   *client.Subscription
}

func startNearbyFixture(t *testing.T) *nearbyFixture {
	f := &nearbyFixture{T: t, network: faultnet.New()}
	t.Cleanup(f.network.Close)
	f.cluster = devtest.StartCluster(t, devcluster.Config{NodeCount: 4, FaultLayer: true, ConfigureNode: f.network.AddProxy})
	ctx, cancel := context.WithTimeout(t.Context(), 3*clitest.WaitTimeout)
	t.Cleanup(cancel)
	f.ctx = ctx
	config := client.Config{Addresses: f.network.GetAddresses(), Dial: f.network.DialDirectly}
	var err error
	f.writer, err = devtest.NewClient(t, config).CreateGroup(ctx, "g", 3)
	require.NoError(t, err)
	replicas := f.writer.GetRoute().Replicas
	_, err = f.writer.MoveLeader(ctx, replicas[0])
	require.NoError(t, err)
	f.follower, config.LocalAddress = f.cluster.FindNode(replicas[1]), replicas[1]
	f.spareAddress = slices.DeleteFunc(f.network.GetAddresses(), func(address string) bool { return slices.Contains(replicas, address) })[0]
	c := devtest.NewClient(t, config)
	f.reader, err = c.OpenGroup(ctx, "g")
	require.NoError(t, err)
	f.subscription = c.Subscribe()
	f.subscription.Add(f.reader, 0)
	f.requireDelivery(1)
	return f
}

// requireDelivery appends a record, and requires that the reader receives and downloads it next.
func (f *nearbyFixture) requireDelivery(sizeBytes int) {
	data := []byte(clitest.GenerateData(1, sizeBytes))
	result, err := f.writer.Append(f.ctx, data)
	require.NoError(f, err)
	var read bytes.Buffer
	_, err = f.reader.ReadRecord(f.ctx, result.Offset, &read, client.ReadOptions{})
	require.NoError(f, err)
	require.True(f, bytes.Equal(data, read.Bytes()))
	event, err := f.subscription.Receive(f.ctx)
	require.NoError(f, err)
	require.NoError(f, event.Err)
	require.Len(f, event.Page.Records, 1)
	require.Equal(f, result.Offset, event.Page.Records[0].Offset)
}

func (f *nearbyFixture) blockLinks(isInbound, isOutbound bool) {
	var links []faultnet.Link
	for _, node := range f.cluster.Nodes {
		if isInbound && node != f.follower {
			links = append(links, faultnet.Link{From: node.Index, To: f.follower.Index})
		}
		if isOutbound && node != f.follower {
			links = append(links, faultnet.Link{From: f.follower.Index, To: node.Index})
		}
	}
	f.Cleanup(f.network.BlockLinks(links))
}

func (f *nearbyFixture) fillDisk() {
	rule := faultfs.Rule{Operations: []faultfs.Operation{faultfs.OperationWrite}, PathPattern: "side/*", Error: faultfs.Errno("ENOSPC")}
	require.NoError(f, f.follower.SetDiskFaults(f.ctx, faultfs.Faults{Rules: []faultfs.Rule{rule}}))
}

func (f *nearbyFixture) removeFollower() {
	clitest.WaitUntil(f.T, "the replica has moved", func() bool {
		route, err := f.writer.MoveReplica(f.ctx, f.follower.Advertise, f.spareAddress)
		return err == nil && !slices.Contains(route.Replicas, f.follower.Advertise) && len(route.Learners) == 0
	})
}

func TestReaderLeavesAFaultyLocalFollower(t *testing.T) {
	for name, injectFault := range map[string]func(*nearbyFixture){
		"InboundPartition":  func(f *nearbyFixture) { f.blockLinks(true, false) },
		"OutboundPartition": func(f *nearbyFixture) { f.blockLinks(false, true) },
		"FullDisk":          (*nearbyFixture).fillDisk,
		"Removal":           (*nearbyFixture).removeFollower,
	} {
		t.Run(name, func(t *testing.T) {
			devtest.RunInParallel(t)
			f := startNearbyFixture(t)
			injectFault(f)
			for _, sizeBytes := range []int{largeFileBytes, smallFileBytes} {
				f.requireDelivery(sizeBytes)
			}
		})
	}
}

func TestTailOnACutOffFollowerEndsWithItsGroup(t *testing.T) {
	devtest.RunInParallel(t)
	f := startNearbyFixture(t)
	f.blockLinks(true, true)
	require.NoError(t, f.writer.Delete(f.ctx, true))
	event, err := f.subscription.Receive(f.ctx)
	require.NoError(t, err)
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(event.Err))
}
