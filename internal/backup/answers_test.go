package backup

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// newInterceptedFixture passes each successful response to intercept, which may change it or fail the call.
func newInterceptedFixture(t *testing.T, nodeCount int, intercept func(response any) error) fixture {
	interceptor := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if err := invoke(ctx, method, request, response, connection, options...); err != nil {
			return err
		}
		return intercept(response)
	}
	return newFixture(t, startClient(t, client.Config{
		Addresses:   devtest.StartCluster(t, devcluster.Config{NodeCount: nodeCount}).Addresses(),
		DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(interceptor)},
	}))
}

func TestBackupSavesTheReplicaCountOfTheCatalog(t *testing.T) {
	t.Parallel()
	voterCounts := map[string]int{"growing": 4, "shrinking": 5}
	f := newInterceptedFixture(t, 5, func(response any) error {
		if page, isPage := response.(*api.ListKeysResponse); isPage {
			page.Status.Replicas = append(page.Status.Replicas, page.Status.Replicas...)[:voterCounts[page.Status.Group]]
		}
		return nil
	})
	for name, replicaCount := range map[string]int{"growing": 5, "shrinking": 3} {
		_, err := f.client.CreateGroup(t.Context(), name, replicaCount)
		require.NoError(t, err)
		f.saveGroups(name)
		f.restoreGroups(RestoreOptions{Groups: []string{name}, NewName: name + "-copy"})
		require.Len(t, f.getStatus(f.openGroup(name+"-copy")).Replicas, replicaCount, name)
	}
}

func TestBackupFailsForAListedGroupThatAnswersNotFound(t *testing.T) {
	t.Parallel()
	f := newInterceptedFixture(t, 3, func(response any) error {
		if page, _ := response.(*api.ListKeysResponse); page.GetStatus().GetGroup() == "retired" {
			return api.Refusedf(api.Code_CODE_GROUP_NOT_FOUND, "injected deletion")
		}
		return nil
	})
	f.createGroup("retired")
	f.createGroup("serving")
	_, err := f.trySave()
	require.ErrorContains(t, err, "generation 1 is partial: 1 groups were saved; 1 failed: retired")
}

func TestBackupDiscardsUnknownFields(t *testing.T) {
	t.Parallel()
	f := newInterceptedFixture(t, 3, func(response any) error {
		if page, isPage := response.(*api.ListKeysResponse); isPage {
			page.Status.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 1000, protowire.VarintType), 1))
		}
		return nil
	})
	f.createGroup("g")
	f.saveGroups("g")
	require.Equal(t, []uint64{1}, f.verifyGenerations())
}

func TestRestoreIsExclusiveUntilItHasFinished(t *testing.T) {
	t.Parallel()
	var stepCount atomic.Int32
	f := newInterceptedFixture(t, 3, func(response any) error {
		status, _ := response.(*api.GroupStatus)
		if restore := status.GetRestore(); restore != nil {
			if stepCount.Add(1); restore.IsExclusive == restore.Finished {
				t.Errorf("the restore status is {%v}, expected either is_exclusive or finished", restore)
			}
		}
		return nil
	})
	f.appendRecords(f.createGroup("g"), 1, 1)
	f.saveGroups("g")
	f.restoreGroups(RestoreOptions{NewName: "copy"})
	require.GreaterOrEqual(t, stepCount.Load(), int32(3))
}

func TestBackupSavesTheReplicaCountWithoutAMetaLeader(t *testing.T) {
	t.Parallel()
	// catalogCount and catalogVoterCount are those of the reachable meta replica.
	testCases := map[string]struct{ voterCount, catalogCount, catalogVoterCount, expected int }{
		"growing":   {3, 5, 3, 5},
		"shrinking": {5, 3, 5, 3},
		"repairing": {4, 5, 5, 5},
		"outdated":  {5, 3, 3, 5},
		"unlisted":  {4, 0, 0, 3},
	}
	var hasNoLeader atomic.Bool
	f := newInterceptedFixture(t, 3, func(response any) error {
		switch response := response.(type) {
		case *api.ListKeysResponse:
			response.Status.Replicas = slices.Repeat(response.Status.Replicas, 2)[:testCases[response.Status.Group].voterCount]
		case *api.Routes:
			if !hasNoLeader.Load() {
				return nil
			} else if len(response.Routes) == 1 { // A node without a catalog resolves one name.
				response.Routes[0].Stale, response.Routes[0].ReplicaCount = true, 0
				return nil
			}
			response.Routes = slices.DeleteFunc(response.Routes, func(route *api.Route) bool {
				route.ReplicaCount, route.Replicas = uint32(testCases[route.Group].catalogCount), make([]string, testCases[route.Group].catalogVoterCount)
				return route.ReplicaCount == 0
			})
		}
		return nil
	})
	for name := range testCases {
		f.createGroup(name)
	}
	hasNoLeader.Store(true)
	for name, testCase := range testCases {
		result, err := f.trySave(name)
		if testCase.catalogCount == 0 {
			require.ErrorContains(t, err, "is partial")
		} else {
			require.NoError(t, err)
		}
		generation, err := f.readGeneration(result.Generation)
		require.NoError(t, err)
		require.Len(t, findCopy(generation, name).Status.Replicas, testCase.expected, name)
	}
}
