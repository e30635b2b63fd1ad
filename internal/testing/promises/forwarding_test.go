package promises

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
	"github.com/milvale/sidelog/internal/tools/faultnet"
)

// TestPromisesHoldWithoutClientRouting sends each request of generated stubs and of HTTP to a
// random node, and retries nothing. With 4 or 5 nodes, some have no replica of a group.
func TestPromisesHoldWithoutClientRouting(t *testing.T) {
	t.Parallel()
	runSeeds(t, runForwardingSeed)
}

func runForwardingSeed(t *testing.T, seed uint64) {
	network := faultnet.New()
	t.Cleanup(network.Close)
	r := startConfiguredRun(t, seed, devcluster.Config{NodeCount: max(chooseNodeCount(seed), 4), ConfigureNode: network.AddProxy})
	r.sideloadedRecords = &sync.Map{}
	for _, address := range r.addresses {
		reconnect := grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: pollInterval, Multiplier: 1, MaxDelay: pollInterval}, MinConnectTimeout: 5 * time.Second}
		r.stubs = append(r.stubs, api.NewLogClient(devtest.Dial(t, address, grpc.WithConnectParams(reconnect), grpc.WithDisableRetry())))
	}
	var groups []*client.Group
	for index := range 3 {
		groups = append(groups, r.createGroup(fmt.Sprint("forwarded", index), 3, &api.Retention{}))
	}

	var tails sync.WaitGroup
	ctx, cancel := context.WithCancel(r.ctx)
	load := r.newLoad()
	defer func() {
		cancel()
		load.stop()
		tails.Wait()
		r.checkHistory()
	}()
	load.startClients(4, groups, (*testClient).appendByStub, (*testClient).appendWithKeyByStub, (*testClient).postRecord)
	load.startClients(4, groups, extendTimeout((*testClient).appendByStub), extendTimeout((*testClient).appendWithKeyByStub), extendTimeout((*testClient).postRecord))
	load.startClients(2, groups, (*testClient).uploadAndReadParts, extendTimeout((*testClient).uploadAndReadParts))
	load.startClients(6, groups, (*testClient).readByStub, (*testClient).readPageByHTTP, (*testClient).searchTime, (*testClient).readByHTTP)
	load.startClients(1, groups, (*testClient).truncateByStub)
	for _, group := range groups {
		for range 2 {
			c := r.newTestClient()
			load.clients.Go(func() { c.streamAppends(load.ctx, group) })
		}
		archiver, subscriber, follower := r.newTestClient(), r.newTestClient(), r.newTestClient()
		tails.Go(func() { archiver.archiveLog(ctx, group) })
		tails.Go(func() { subscriber.followToSeal(ctx, group, "subscription", subscriber.subscribeByStub) })
		tails.Go(func() { follower.followToSeal(ctx, group, "HTTP tail", follower.tailByHTTP) })
	}

	operator := r.newTestClient()
	operator.injectFaults(slices.Concat(crashFaults[:2], crashFaults[3:], newLinkFaults(network, groups[0])), *faultDuration)
	load.stop()
	r.sealGroups(operator, groups)
	tails.Wait()
	r.waitUntil("replicas and side files equal the logs", func() error { return r.checkReplicas(groups) })
	r.waitUntil("verify finds no error", r.verifyCluster)
	for _, stub := range r.stubs {
		for _, group := range groups {
			_, err := stub.GetGroup(r.ctx, &api.GetGroupRequest{Group: group.Name()})
			require.NoError(t, err)
		}
	}
	r.requireSuccesses(
		"stub append", "stub keyed append", "stub key lookup", "stream append", "stub upload", "HTTP append", "stub truncate", "stub status", "stub read",
		"resumed read", "HTTP range", "HTTP page", "stub search", "HTTP search", "subscription page", "HTTP tail page",
	)
}

// extendTimeout lets a call outlast the 4 s for which a node waits for a leader, so that the node decides its outcome.
func extendTimeout(call operation) operation {
	return func(c *testClient, ctx context.Context, group *client.Group) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), 10*time.Second)
		defer cancel()
		call(c, ctx, group)
	}
}

// newLinkFaults returns faults whose target is the leader of group. Clients reach every node meanwhile.
func newLinkFaults(network *faultnet.Network, group *client.Group) []fault {
	newFault := func(name string, limit time.Duration, inject func(leaderIndex int, others []*devcluster.Node) (undo func())) fault {
		return fault{name, func(c *testClient, nodes []*devcluster.Node) {
			var leader *devcluster.Node
			c.waitUntil("the group has a leader", func() error {
				status, err := group.GetStatus(c.ctx, client.ReadOptions{})
				leader = c.cluster.FindNode(status.GetLeader())
				return err
			})
			defer inject(leader.Index, slices.DeleteFunc(nodes, func(node *devcluster.Node) bool { return node == leader }))()
			c.runLoad(limit)
			ctx, cancel := context.WithTimeout(c.ctx, time.Second)
			defer cancel()
			if status := c.getStatus(ctx, group); status != nil && status.Leader != leader.Advertise {
				c.countEvent("leader changed during: " + name)
			}
		}}
	}
	cutLinks := func(index int, others []*devcluster.Node) (undo func()) {
		return network.BlockLinks(listLinks(index, others))
	}
	return []fault{
		newFault("isolated leader", 8*time.Second, cutLinks),
		newFault("two cut links", 4*time.Second, func(index int, others []*devcluster.Node) func() { return cutLinks(index, others[:2]) }),
		newFault("all links cut", 10*time.Second, func(index int, others []*devcluster.Node) func() {
			links := listLinks(index, others)
			for position, node := range others {
				links = append(links, listLinks(node.Index, others[:position])...)
			}
			return network.BlockLinks(links)
		}),
		newFault("late requests", 8*time.Second, func(index int, _ []*devcluster.Node) func() { return network.HoldConnections(index) }),
		newFault("degraded leader", 10*time.Second, func(index int, _ []*devcluster.Node) func() {
			// The round trip of a transfer takes so long that the followers take over.
			return network.SetSlowLink(index, &faultnet.SlowLink{Delay: 400 * time.Millisecond, LossPeriod: 10})
		}),
	}
}

// listLinks returns both directions between the node with that index and each of others.
func listLinks(index int, others []*devcluster.Node) (links []faultnet.Link) {
	for _, other := range others {
		links = append(links, faultnet.Link{From: index, To: other.Index}, faultnet.Link{From: other.Index, To: index})
	}
	return links
}
