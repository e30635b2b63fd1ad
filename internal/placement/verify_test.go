package placement

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// A correct cluster cannot be made to produce these verdicts.
func TestVerdictOnGroup(t *testing.T) {
	for name, c := range map[string]struct {
		change         func(*groupCheck)
		isInconclusive bool
		expected       *api.VerifyResponse
	}{
		"sound": {func(*groupCheck) {}, false, &api.VerifyResponse{GroupCount: 1, ReplicaCount: 3}},
		"divergent": {func(g *groupCheck) { g.results[2].Check.LogChecksum++ }, false,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 3, DivergentGroupCount: 1, ErrorCount: 1}},
		"drift": {func(g *groupCheck) { g.results[2].Check.DriftBytes = 9 }, false,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 3, DriftBytes: 9, ErrorCount: 1}},
		"truncated meanwhile": {func(g *groupCheck) { g.results[2].Check = &pb.ReplicaCheck{} }, true,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 3}},
		"truncated inside an entry meanwhile": {func(g *groupCheck) { g.results[2].Check.LogChecksum, g.results[2].Check.ChecksumFirstOffset = 6, 3 }, true,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 3}},
		"missing replica": {func(g *groupCheck) { delete(g.replicas, 3); delete(g.results, 3) }, true,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 2, UnreachableReplicaCount: 1, ErrorCount: 1}},
		"removed replica": {func(g *groupCheck) { g.replicas[4] = &pb.ReplicaSummary{ReplicaId: 9} }, true,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 3, ErrorCount: 1}},
		"learner without a replica": {func(g *groupCheck) {
			g.config.Members[2].Learner, g.results[3] = true, &metapb.CheckResult{Error: api.Refusedf(api.Code_CODE_REPLICA_NOT_FOUND, "removed")}
		}, false, &api.VerifyResponse{GroupCount: 1, ReplicaCount: 2}},
		"divergent beside a lagging learner": {func(g *groupCheck) {
			g.config.Members[2].Learner, g.results[3].Check = true, &pb.ReplicaCheck{}
			g.results[2].Check.LogChecksum++
		}, false, &api.VerifyResponse{GroupCount: 1, ReplicaCount: 3, DivergentGroupCount: 1, ErrorCount: 1}},
		"unreachable voter": {func(g *groupCheck) { g.config.Members[2].StoreId = 5; delete(g.replicas, 3) }, false,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 2, UnreachableReplicaCount: 1, ErrorCount: 1}},
		"unreachable voter of an outdated configuration": {func(g *groupCheck) { g.config.Members[2].StoreId, g.isOutdated = 5, true; delete(g.replicas, 3) }, true,
			&api.VerifyResponse{GroupCount: 1, ReplicaCount: 2, UnreachableReplicaCount: 1, ErrorCount: 1}},
		"deleted group": {func(g *groupCheck) { g.config = nil }, true, &api.VerifyResponse{ErrorCount: 3}},
	} {
		t.Run(name, func(t *testing.T) {
			check := &groupCheck{
				name: "g", config: catalog.NewDescriptor(2, "g", []uint64{1, 2, 3}), hasCommon: true,
				replicas: map[uint64]*pb.ReplicaSummary{}, results: map[uint64]*metapb.CheckResult{},
			}
			for _, member := range check.config.Members {
				check.replicas[member.StoreId] = &pb.ReplicaSummary{ReplicaId: member.ReplicaId}
				check.results[member.StoreId] = &metapb.CheckResult{Check: &pb.ReplicaCheck{LogChecksum: 5, HasLogChecksum: true}}
			}
			c.change(check)
			addresses := map[uint64]string{1: "a:1", 2: "b:1", 3: "c:1", 4: "d:1"}
			v := newVerification(nil, "")
			v.addresses, v.reachable = addresses, addresses
			require.Equal(t, c.isInconclusive, v.isInconclusive(check))
			v.recordGroup(2, check)
			require.Len(t, v.response.Errors, int(v.response.ErrorCount))
			v.response.Errors = nil
			require.True(t, c.expected.EqualVT(v.response), "%v", v.response)
		})
	}
}

func TestReplicaWithAnErrorOtherThanDriftIsNotIntact(t *testing.T) {
	const gap, drift = "found entry 7, expected 5", "reported size differs from the recount"
	require.True(t, isIntact(&pb.ReplicaCheck{}))
	require.True(t, isIntact(&pb.ReplicaCheck{DriftBytes: 100, Errors: []string{drift}}))
	require.False(t, isIntact(&pb.ReplicaCheck{Errors: []string{gap}}))
	require.False(t, isIntact(&pb.ReplicaCheck{DriftBytes: 100, Errors: []string{gap, drift}}))
	require.False(t, isIntact(&pb.ReplicaCheck{DanglingCount: 1}))
}
