package client_test

import (
	"context"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
	"github.com/milvale/sidelog/internal/testing/devtest"
	"github.com/milvale/sidelog/internal/tools/devcluster"
)

// requestRecorder keeps the attempts of one method, as a slow link or a cut-off node does.
type requestRecorder struct {
	method string
	// isWithheld fails each attempt without sending it.
	isWithheld    bool
	beforeAttempt func()

	mutex    sync.Mutex
	attempts []func()
	// lastError is the result of the last attempt that sendAttempts sent.
	lastError error
}

func (r *requestRecorder) intercept(ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoker grpc.UnaryInvoker, options ...grpc.CallOption,
) error {
	if method != r.method {
		return invoker(ctx, method, request, response, connection, options...)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	lateRequest, lateResponse := proto.Clone(request.(proto.Message)), proto.Clone(response.(proto.Message))
	r.attempts = append(r.attempts, func() {
		r.lastError = invoker(context.WithoutCancel(ctx), method, lateRequest, lateResponse, connection)
	})
	if r.beforeAttempt != nil {
		r.beforeAttempt()
	}
	if r.isWithheld {
		return api.Unknownf(api.Code_CODE_INVALID_ARGUMENT, "the attempt was withheld")
	}
	return invoker(ctx, method, request, response, connection, options...)
}

func (r *requestRecorder) sendAttempts() {
	for _, sendAttempt := range r.attempts {
		sendAttempt()
	}
}

func TestDelayedAttemptUndoesNoLaterCommand(t *testing.T) {
	f := newFixture(t, devtest.StartCluster(t, devcluster.Config{NodeCount: 5}))
	ctx, address := f.ctx, f.cluster.Nodes[4].Address
	getError := func(_ any, err error) error { return err }
	type command func(*client.Client, *client.Group) error
	setCursor := func(_ *client.Client, g *client.Group) error { return getError(g.SetCursor(ctx, "c", 2)) }
	confirmCursor := func(_ *client.Client, g *client.Group) error { return getError(g.SetCursor(ctx, "c", 1)) }
	rewindCursor := func(_ *client.Client, g *client.Group) error { return getError(g.RewindCursor(ctx, "c", 1)) }
	deleteCursor := func(_ *client.Client, g *client.Group) error { return getError(g.DeleteCursor(ctx, "c")) }
	fence := func(_ *client.Client, g *client.Group) error { return getError(g.Fence(ctx, 0)) }
	setRetention := func(maxBytes uint64) command {
		return func(_ *client.Client, g *client.Group) error {
			return getError(g.SetRetention(ctx, &api.Retention{MaxBytes: maxBytes}))
		}
	}
	setDefault := func(maxBytes uint64) command {
		return func(c *client.Client, _ *client.Group) error {
			return getError(c.SetDefaultRetention(ctx, &api.Retention{MaxBytes: maxBytes}))
		}
	}
	setState := func(state api.NodeState) command {
		return func(c *client.Client, _ *client.Group) error { return getError(c.SetNodeState(ctx, address, state)) }
	}
	setCount := func(count int) command {
		return func(_ *client.Client, g *client.Group) error { return getError(g.SetReplicaCount(ctx, count)) }
	}
	for _, testCase := range []struct {
		name, method string
		first, later command
	}{
		{"retention", api.Log_Execute_FullMethodName, setRetention(1 << 20), setRetention(0)},
		{"delete-set", api.Log_Execute_FullMethodName, deleteCursor, setCursor},
		{"delete-confirm", api.Log_Execute_FullMethodName, deleteCursor, confirmCursor},
		{"set-delete", api.Log_Execute_FullMethodName, setCursor, deleteCursor},
		{"rewind-set", api.Log_Execute_FullMethodName, rewindCursor, setCursor},
		{"set-rewind", api.Log_Execute_FullMethodName, setCursor, rewindCursor},
		{"fence", api.Log_Execute_FullMethodName, fence, fence},
		{"default", api.Cluster_SetDefaultRetention_FullMethodName, setDefault(1 << 20), setDefault(0)},
		{"state", api.Cluster_SetNodeState_FullMethodName, setState(api.NodeState_NODE_STATE_DRAINING), setState(api.NodeState_NODE_STATE_ACTIVE)},
		{"count", api.Cluster_SetReplicaCount_FullMethodName, setCount(5), setCount(3)},
		{
			"create", api.Cluster_CreateGroups_FullMethodName,
			func(c *client.Client, g *client.Group) error { return getError(c.CreateGroup(ctx, g.Name(), 3)) },
			func(_ *client.Client, g *client.Group) error { return g.Delete(ctx, true) },
		},
	} {
		for _, mode := range []string{"repeated", "abandoned", "overtaking"} {
			if mode == "overtaking" && slices.Contains([]string{"fence", "create", "count"}, testCase.name) {
				continue // The later command is not idempotent, or has no immediate effect.
			}
			f.run(testCase.name+"-"+mode, func(t *testing.T, f *fixture) {
				group := f.createGroup()
				f.append(group, "first")
				f.append(group, "second")
				require.NoError(t, rewindCursor(f.client, group))
				runRecorded := func(recorder *requestRecorder, run command) error {
					recorded := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(recorder.intercept)}})
					recordedGroup, err := recorded.OpenGroup(ctx, group.Name())
					require.NoError(t, err)
					return run(recorded, recordedGroup)
				}
				first, later := &requestRecorder{method: testCase.method, isWithheld: mode != "repeated"}, &requestRecorder{method: testCase.method}
				require.Equal(t, first.isWithheld, runRecorded(first, testCase.first) != nil)
				// After a repetition of the later command, its settings are certainly in effect.
				check := func() { require.NoError(t, testCase.later(f.client, group)) }
				if mode != "overtaking" {
					check = first.sendAttempts
				} else {
					later.beforeAttempt = sync.OnceFunc(first.sendAttempts)
				}
				require.NoError(t, runRecorded(later, testCase.later))

				expected := f.listSettings(group, address)
				check()
				require.Equal(t, expected, f.listSettings(group, address))
			})
		}
	}
}

// delayDeletion delivers a deletion of group after a later creation and append, and returns the error of a read after that.
func (f *fixture) delayDeletion(group *client.Group) error {
	recorder := &requestRecorder{method: api.Cluster_DeleteGroup_FullMethodName, isWithheld: true}
	require.Error(f.t, f.openRecordedGroup(recorder, group.Name()).Delete(f.ctx, true))
	_, err := f.client.CreateGroup(f.ctx, group.Name(), 3)
	require.NoError(f.t, err)
	f.append(group, "acknowledged")

	recorder.sendAttempts()
	_, err = group.GetStatus(f.ctx, client.ReadOptions{})
	return err
}

func TestDelayedDeletionUndoesNoLaterCreation(t *testing.T) {
	f := newFixture(t, devtest.StartCluster(t, devcluster.Config{NodeCount: 3}))
	group := f.createGroup()
	require.NoError(t, f.delayDeletion(group))
	require.NoError(t, group.Delete(f.ctx, false))
}

func TestDelayedMoveUndoesNoLaterMove(t *testing.T) {
	f := newFixture(t, devtest.StartCluster(t, devcluster.Config{NodeCount: 4}))
	group := f.createGroup()
	route := group.GetRoute()
	findOther := func(addresses []string, excluded ...string) string {
		return addresses[slices.IndexFunc(addresses, func(address string) bool { return !slices.Contains(excluded, address) })]
	}
	follower, outsider := findOther(route.Replicas, route.Leader), findOther(f.cluster.Addresses(), route.Replicas...)
	leaderMove := &requestRecorder{method: api.Cluster_MoveLeader_FullMethodName, isWithheld: true}
	_, err := f.openRecordedGroup(leaderMove, group.Name()).MoveLeader(f.ctx, follower)
	require.Error(t, err)
	replicaMove := &requestRecorder{method: api.Cluster_MoveReplica_FullMethodName, isWithheld: true}
	_, err = f.openRecordedGroup(replicaMove, group.Name()).MoveReplica(f.ctx, follower, outsider)
	require.Error(t, err)

	_, err = group.MoveLeader(f.ctx, route.Leader)
	require.NoError(t, err)
	_, err = group.MoveReplica(f.ctx, outsider, follower)
	require.NoError(t, err)
	for _, recorder := range []*requestRecorder{leaderMove, replicaMove} {
		recorder.sendAttempts()
		assert.True(t, api.AsError(recorder.lastError).GetSuperseded(), "%s returned %v", recorder.method, recorder.lastError)
	}
}

// openRecordedGroup opens a group through a new client whose calls pass through recorder.
func (f *fixture) openRecordedGroup(recorder *requestRecorder, name string) *client.Group {
	recorded := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(recorder.intercept)}})
	group, err := recorded.OpenGroup(f.ctx, name)
	require.NoError(f.t, err)
	return group
}

// listSettings returns the settings of the cluster, of the node at address, and of group if its name exists.
func (f *fixture) listSettings(group *client.Group, address string) map[string]any {
	cluster, err := f.client.GetClusterStatus(f.ctx)
	require.NoError(f.t, err)
	settings := map[string]any{"default": cluster.DefaultRetention.GetMaxBytes(), "group count": cluster.GroupCount}
	for _, node := range cluster.Nodes {
		if node.Address == address {
			settings["state"] = node.State
		}
	}
	if status, err := group.GetStatus(f.ctx, client.ReadOptions{}); api.GetCode(err) != api.Code_CODE_GROUP_NOT_FOUND {
		require.NoError(f.t, err)
		// A move adds one voter before it removes another.
		settings["retention"], settings["epoch"], settings["has 5 voters"] = status.Retention.GetMaxBytes(), status.Epoch, len(status.Replicas) >= 5
		for _, cursor := range status.Cursors {
			settings[cursor.Name] = cursor.Offset
		}
	}
	return settings
}

func TestDelayedDeletionUndoesNoLaterImportThatCreatesGroups(t *testing.T) {
	f := newFixture(t, devtest.StartCluster(t, devcluster.Config{NodeCount: 3}))
	for _, name := range []string{"first-attempt", "after-refused-attempt"} {
		f.run(name, func(t *testing.T, f *fixture) {
			group := f.createGroup()
			if name == "after-refused-attempt" {
				f.attemptDeletion(group)
			}
			recorder := &requestRecorder{method: api.Cluster_DeleteGroup_FullMethodName, isWithheld: true}
			require.Error(t, f.openRecordedGroup(recorder, group.Name()).Delete(f.ctx, true))
			_, err := f.client.Import(f.ctx, []client.ImportFile{{GroupName: group.Name(), Path: "delayed_test.go"}}, client.ImportOptions{CreateGroups: true})
			require.NoError(t, err)

			recorder.sendAttempts()
			_, err = group.GetStatus(f.ctx, client.ReadOptions{})
			require.NoError(t, err)
			require.True(t, api.AsError(recorder.lastError).GetSuperseded(), recorder.lastError)
		})
	}
}

// attemptDeletion makes the group refuse a deletion, after which a creation of its name needs its leader.
func (f *fixture) attemptDeletion(group *client.Group) {
	f.append(group, "unread")
	_, err := group.SetCursor(f.ctx, "c", 0)
	require.NoError(f.t, err)
	require.Equal(f.t, api.Code_CODE_FORCE_REQUIRED, api.GetCode(group.Delete(f.ctx, false)))
}

func TestUnsettledDeletionDelaysNoOtherGroupOfAnImport(t *testing.T) {
	f := newFixture(t, devtest.StartCluster(t, devcluster.Config{NodeCount: 3}))
	groups, err := f.client.CreateGroups(f.ctx, []string{"blocked", "other"}, 3)
	require.NoError(t, err)
	f.attemptDeletion(groups[0])
	// The creation of "blocked" is unavailable until "other" has its record.
	intercept := func(ctx context.Context, method string, request, response any, connection *grpc.ClientConn, invoker grpc.UnaryInvoker, options ...grpc.CallOption) error {
		if creation, _ := request.(*api.CreateGroupsRequest); slices.Contains(creation.GetGroups(), "blocked") {
			if status, _ := groups[1].GetStatus(ctx, client.ReadOptions{}); status.GetNextOffset() == 0 {
				return api.Refusedf(api.Code_CODE_UNAVAILABLE, "injected outage")
			}
		}
		return invoker(ctx, method, request, response, connection, options...)
	}
	importer := f.newClient(client.Config{DialOptions: []grpc.DialOption{grpc.WithChainUnaryInterceptor(intercept)}})
	files := []client.ImportFile{{GroupName: "blocked", Path: "delayed_test.go"}, {GroupName: "other", Path: "delayed_test.go"}}
	_, err = importer.Import(f.ctx, files, client.ImportOptions{CreateGroups: true})
	require.NoError(t, err)
}
