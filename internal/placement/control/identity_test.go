package control

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

func newFoundedFixture() *recoveryFixture {
	return newRecoveryFixture(catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}))
}

// admit returns the verdict on a report that arrives after delay.
func (f *recoveryFixture) admit(delay time.Duration, storeID uint64, address string, probeError error) error {
	return f.AdmitReport(&metapb.ReportRequest{Status: &api.NodeStatus{StoreId: storeID, Address: address}}, probeError, f.now.Add(delay))
}

func TestNewcomerGetsAnAddressOnlyOnceItsHolderIsSilent(t *testing.T) {
	f := newFoundedFixture()
	address := f.GetAddress(1)
	for range 5 {
		require.ErrorContains(t, f.admit(ReportInterval, 9, address, nil), "has reported from the address")
		f.reportReplicas(1)
	}
	require.NoError(t, f.admit(takeoverDelay, 9, address, nil))
}

func TestStoreChangesItsAddressOnlyOnceItIsSilent(t *testing.T) {
	f := newFoundedFixture()
	require.ErrorContains(t, f.admit(ReportInterval, 1, "copy", nil), "still reports from")
	require.NoError(t, f.admit(livenessTimeout, 1, "moved", nil))
}

func TestDeadStoreCanBeMarkedLostAfterAnotherMovedToItsAddress(t *testing.T) {
	f := newFoundedFixture()
	const deadID, movedID = 1, 2
	address := f.GetAddress(deadID)
	for range 2 * livenessTimeout / sweepInterval {
		f.Plan(f.now.Add(sweepInterval))
	}
	f.EndReportWait(deadID)
	f.Report(&metapb.ReportRequest{Status: &api.NodeStatus{StoreId: movedID, Address: address}}, f.now)
	for _, storeID := range []uint64{3, 4, 5} {
		f.reportReplicas(storeID)
	}

	_, err := f.SetNodeState(address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.ErrorContains(t, err, "node mark-lost "+address, "the address names two stores")
	require.Contains(t, f.explainSilence(f.stores[deadID]), "has moved to its address")
	status, err := f.SetNodeState(address, api.NodeState_NODE_STATE_LOST)
	require.NoError(t, err)
	require.EqualValues(t, deadID, status.StoreId)
	require.Equal(t, api.NodeState_NODE_STATE_LOST, f.stores[deadID].record.State)
	require.True(t, f.stores[movedID].isInService())

	_, err = f.SetNodeState(address, api.NodeState_NODE_STATE_LOST)
	require.ErrorContains(t, err, "it is live")
	status, err = f.SetNodeState(address, api.NodeState_NODE_STATE_DECOMMISSIONING)
	require.NoError(t, err)
	require.EqualValues(t, movedID, status.StoreId)
}

func TestStatusExplainsRefusedAndSilentStores(t *testing.T) {
	f := newFoundedFixture()
	for range 2 * livenessTimeout / sweepInterval {
		f.Plan(f.now.Add(sweepInterval))
	}
	require.Error(t, f.admit(0, 9, "new", errors.New("unreachable newcomer")))
	require.Error(t, f.admit(0, 2, "moved", errors.New("unreachable member")))
	f.reportReplicas(1)
	status := f.GetStatus()
	f.ExplainLiveness(status)
	reasons := map[uint64]string{}
	for _, node := range status.Nodes {
		require.Equal(t, node.NotLiveReason == "", node.Live)
		reasons[node.StoreId] = node.NotLiveReason
	}
	require.Equal(t, map[uint64]string{1: "", 2: "unreachable member", 3: "its last report is 8s old", 9: "unreachable newcomer"}, reasons)
	require.NotContains(t, f.committed.Stores, uint64(9))
}

func TestFounderThatMissedTheCreationGetsAReplicaAfterAMembershipChange(t *testing.T) {
	f := newFoundedFixture()
	groupID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	initial := f.GetConfig(groupID)
	changed := initial.CloneVT()
	changed.Members = append(changed.Members, &pb.Member{ReplicaId: changed.NextReplicaId, StoreId: 4, Learner: true})
	changed.Index, changed.NextReplicaId = 7, changed.NextReplicaId+1
	f.reportReplicas(1, changed)
	f.setTarget(f.groups[groupID], []uint64{2, 3, 4})
	f.reportReplicas(2, changed)

	// A later meta leader hears from the third founder, while the group has no leader.
	f.Controller = New(f.committed, f.metaConfig, time.Hour, f.now)
	f.Report(&metapb.ReportRequest{Status: &api.NodeStatus{StoreId: 3, Address: f.GetAddress(3)}}, f.now)
	var created []*pb.Descriptor
	for _, batch := range f.Plan(f.now.Add(livenessTimeout / 2)).Batches {
		for _, action := range batch.Actions {
			if action.Kind == metapb.Action_KIND_CREATE && action.GroupId == groupID && batch.StoreID == 3 {
				created = append(created, action.Config)
			}
		}
	}
	require.Equal(t, []*pb.Descriptor{initial}, created)

	for storeID := range uint64(3) {
		f.now = f.now.Add(RetryInterval)
		f.reportReplicas(storeID+1, changed)
	}
	require.Nil(t, f.groups[groupID].late)
}
