package promises

import (
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// isolationRun has three nodes, so that each of them holds every record.
type isolationRun struct {
	*run
	isolationHistory
	// storeIDs holds the expected store ID of each node.
	storeIDs []uint64
	// loadedGroups are never truncated.
	loadedGroups []*client.Group
}

func newIsolationRun(base *run) *isolationRun {
	r := &isolationRun{run: base}
	for _, node := range r.cluster.Nodes {
		r.storeIDs = append(r.storeIDs, r.getStoreID(node))
	}
	for _, name := range []string{"first", "second", "third"} {
		r.loadedGroups = append(r.loadedGroups, r.createGroup(name, 3, &api.Retention{}))
	}
	return r
}

// checkFaults injects faults under load. After each of them, the cluster must repair itself with the same stores.
func (r *isolationRun) checkFaults(faults []fault, writes ...operation) {
	load := r.startLoad(writes...)
	defer func() {
		load.stop()
		r.checkHistory()
		r.reportViolations("the isolation of faults", checkIsolation(&r.isolationHistory))
	}()
	var sampledFaults []fault
	for _, injected := range faults {
		sampledFaults = append(sampledFaults, fault{injected.name, func(c *testClient, nodes []*devcluster.Node) {
			injected.inject(c, nodes)
			defer r.sampleNodes()
			r.waitUntil("verify finds no error", r.verifyCluster)
		}})
	}
	operator := r.newTestClient()
	operator.injectFaults(sampledFaults, *faultDuration)
	load.stop()
	r.sealGroups(operator, r.loadedGroups)
	for _, group := range r.loadedGroups {
		operator.archiveLog(r.ctx, group)
	}
	r.waitUntil("replicas and side files equal the logs", func() error { return r.checkReplicas(r.loadedGroups) })
	r.requireSuccesses("batch", "leader read", "follower read", "HTTP read")
}

func (r *isolationRun) startLoad(writes ...operation) *load {
	load := r.newLoad()
	load.startClients(1, r.loadedGroups, append(writes, (*testClient).appendBatch)...)
	load.startClients(2, r.loadedGroups, (*testClient).readPage, (*testClient).readByHTTP)
	return load
}

func (r *isolationRun) sampleNodes() {
	for index, node := range r.cluster.Nodes {
		status, err := r.client.GetNodeStatus(r.ctx, node.Address)
		require.NoError(r.t, err, "status of node %d", index)
		r.nodes = append(r.nodes, nodeSample{r.storeIDs[index], status.StoreId, status.HaltedReplicaCount})
	}
}

// pollUntil returns once isDone returns true or convergenceTimeout has passed. The checker judges the last result.
func pollUntil(isDone func() bool) {
	for deadline := time.Now().Add(convergenceTimeout); !isDone() && time.Now().Before(deadline); {
		time.Sleep(pollInterval)
	}
}
