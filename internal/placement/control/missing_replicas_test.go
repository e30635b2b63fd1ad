package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// reportForDuration lets the stores of addresses report no replica, and returns the last MayLackReplicas of each.
func (f *recoveryFixture) reportForDuration(duration time.Duration, addresses map[uint64]string) map[uint64]bool {
	results := map[uint64]bool{}
	for end := f.now.Add(duration); f.now.Before(end); f.now = f.now.Add(ReportInterval) {
		f.Plan(f.now)
		for storeID, address := range addresses {
			results[storeID] = f.Report(&metapb.ReportRequest{Status: &api.NodeStatus{StoreId: storeID, Address: address}}, f.now).MayLackReplicas
		}
	}
	return results
}

// newGroupWithoutThirdFounder returns a group that was created while store 3 was down, and the addresses of its founders.
func newGroupWithoutThirdFounder(t *testing.T) (*recoveryFixture, *pb.Descriptor, map[uint64]string) {
	f := newFoundedFixture()
	groupID, err := f.CreateGroup("g", 3)
	require.NoError(t, err)
	config := f.GetConfig(groupID)
	f.reportReplicas(1, f.metaConfig, config)
	f.reportReplicas(2, f.metaConfig, config)
	f.reportReplicas(3, f.metaConfig)
	f.reportForDuration(2*livenessTimeout, map[uint64]string{1: f.GetAddress(1), 2: f.GetAddress(2)})
	f.groups[groupID].leader = 1
	return f, config, map[uint64]string{1: f.GetAddress(1), 2: f.GetAddress(2), 3: f.GetAddress(3)}
}

func TestFounderLacksReplicasUntilItHasReportedThem(t *testing.T) {
	f, config, addresses := newGroupWithoutThirdFounder(t)
	require.Equal(t, map[uint64]bool{1: false, 2: false, 3: true}, f.reportForDuration(time.Minute, addresses))
	f.reportReplicas(3, config)
	_, err := f.CreateGroup("created after its return", 3)
	require.NoError(t, err)
	require.False(t, f.reportForDuration(2*ReportInterval, addresses)[3])
}

func TestSuccessorLacksReplicasUnlessNoLeaderCanRebuildThem(t *testing.T) {
	f, config, addresses := newGroupWithoutThirdFounder(t)
	addresses[9] = addresses[3]
	delete(addresses, 3)
	require.True(t, f.reportForDuration(ReportInterval, addresses)[9], "no sweep has counted the new store")
	require.True(t, f.reportForDuration(time.Minute, addresses)[9])
	f.groups[config.GroupId].leader, f.groups[f.metaConfig.GroupId].leader = 0, 0
	require.False(t, f.reportForDuration(2*ReportInterval, addresses)[9])
}
