package placement

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/catalog"
	"github.com/milvale/sidelog/internal/placement/control"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

// leadingNode confirms the leadership of term 0.
type leadingNode struct{ Node }

func (leadingNode) GetGroup(context.Context, *api.GetGroupRequest) (*api.GroupStatus, error) {
	return &api.GroupStatus{}, nil
}

// newLeaderWithoutReports returns a leader that serves requests, and to which no store has reported.
func newLeaderWithoutReports(t *testing.T) *leader {
	s, _ := startMockPeer(t)
	s.node, s.catalog = leadingNode{s.node}, catalog.New()
	startTime, config := time.Now(), catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{2})
	controller := control.New(s.catalog, config, time.Minute, startTime)
	controller.AddFounderAddress(2, s.getAddress(2))
	controller.Plan(startTime.Add(3 * time.Second))
	return &leader{service: s, ctx: t.Context(), controller: controller, roundDone: make(chan struct{})}
}

func TestUnknownNodeIsNotSafeToStop(t *testing.T) {
	l := newLeaderWithoutReports(t)
	verdict, err := l.checkSafeToStop(t.Context(), &api.CheckSafeToStopRequest{Address: l.service.getAddress(2)})
	require.NoError(t, err)
	require.False(t, verdict.Safe)
	require.Contains(t, verdict.Reason, "not known yet")
}

func TestSettingsWaitForAnUnknownNode(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.ErrorIs(t, newLeaderWithoutReports(t).waitUntilSettingsApply(ctx), context.Canceled)
}

func TestNewDefaultRetentionWaitsForTheLeaseOfAFormerMetaLeader(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	l := newLeaderWithoutReports(t)
	l.controller.EndReportWait(2)
	l.startTime = time.Now()
	require.ErrorIs(t, l.waitUntilSettingsApply(ctx), context.Canceled)
	l.startTime = time.Now().Add(-2 * pb.DefaultRetentionLease)
	require.NoError(t, l.waitUntilSettingsApply(ctx))
}

func TestCreationWaitsForADeletionOfTheSameName(t *testing.T) {
	l := newLeaderWithoutReports(t)
	committed := l.service.catalog
	committed.Apply(&metapb.Mutation{Groups: []*metapb.Group{{Config: catalog.NewDescriptor(2, "a", []uint64{2}), TargetStoreIds: []uint64{2}}}})
	startTime := time.Now()
	l.controller = control.New(committed, l.controller.GetConfig(catalog.MetaGroupID), time.Minute, startTime)
	l.controller.Plan(startTime.Add(3 * time.Second))
	l.deletionCounts = map[uint64]int{}
	require.NoError(t, l.checkCreation(t.Context(), "a"))

	ctx, cancel := context.WithCancel(t.Context())
	var deletion sync.WaitGroup
	defer deletion.Wait()
	defer cancel()
	deletion.Go(func() { _, _ = l.deleteGroup(ctx, &api.DeleteGroupRequest{GroupId: 2}) })
	require.Eventually(t, func() (isWaiting bool) {
		l.inspect(func(*control.Controller) { isWaiting = shouldRepeatChange(l.checkCreation(ctx, "a")) })
		return isWaiting
	}, groupTimeout, time.Millisecond)
}

func TestCreationWaitsForUnknownNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, startTime := &Service{node: leadingNode{}, catalog: catalog.New()}, time.Now()
		controller := control.New(s.catalog, catalog.NewDescriptor(catalog.MetaGroupID, catalog.MetaGroupName, []uint64{1, 2, 3}), time.Minute, startTime)
		for storeID := range uint64(3) {
			controller.AddFounderAddress(storeID+1, fmt.Sprint("node", storeID))
		}
		// A longer step would be a pause of the leader, which extends the wait for reports.
		for elapsed := time.Second; elapsed <= 3*time.Second; elapsed += time.Second {
			controller.Plan(startTime.Add(elapsed))
		}
		l := &leader{service: s, ctx: t.Context(), controller: controller, roundDone: make(chan struct{})}
		route, result := &api.Route{Group: "g"}, make(chan error, 1)
		go func() {
			result <- l.createChunk(t.Context(), []*api.Route{route}, &api.CreateGroupsRequest{ReplicaCount: 3})
		}()
		synctest.Wait()
		require.Nil(t, route.Error)

		l.inspect(func(c *control.Controller) {
			c.Plan(startTime.Add(4 * time.Second))
			l.committedRound = 1
			close(l.roundDone)
		})
		require.NoError(t, <-result)
		require.ErrorContains(t, route.Error, "only 0 nodes are live")
	})
}

func TestRecoveryDoesNotCallAGroupMissingBeforeTheCommit(t *testing.T) {
	l := newLeaderWithoutReports(t)
	l.service.catalog.Apply(&metapb.Mutation{Groups: []*metapb.Group{{Config: catalog.NewDescriptor(2, "g", []uint64{2})}}})
	_, err := l.recoverGroup(t.Context(), &api.RecoverGroupRequest{Group: "g", GroupId: 2})
	require.Equal(t, api.Code_CODE_UNAVAILABLE, api.GetCode(err), "the controller has dropped a group of the catalog")
	_, err = l.recoverGroup(t.Context(), &api.RecoverGroupRequest{Group: "other"})
	require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, api.GetCode(err))
}
