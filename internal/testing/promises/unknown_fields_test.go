package promises

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/client"
)

// TestUnknownFieldsStopNoReplica restarts the nodes, so that they also apply and load what the requests have stored.
func TestUnknownFieldsStopNoReplica(t *testing.T) {
	t.Parallel()
	runSeeds(t, func(t *testing.T, seed uint64) {
		r := newIsolationRun(startRun(t, seed, 3))
		r.checkFaults([]fault{{"kill", (*testClient).killNode}, {"power loss of all", (*testClient).cutPower}}, (*testClient).sendUnknownFields)
		for _, method := range []string{api.Log_Append_FullMethodName, api.Log_Execute_FullMethodName, api.Cluster_SetDefaultRetention_FullMethodName} {
			refusalCount := r.resultCounts[method+": refused invalid_argument"] + r.resultCounts[method+": refused upgrade_required"]
			require.Positive(t, refusalCount+r.resultCounts[method+": ok"], "no node decided on a call of %s", method)
		}
	})
}

// addUnknownField adds a field to request or to one of its nested messages, as a client of a later release would.
func (c *testClient) addUnknownField(request proto.Message) {
	var messages []protoreflect.Message
	_ = protorange.Range(request.ProtoReflect(), func(path protopath.Values) error {
		if message, isMessage := path.Index(-1).Value.Interface().(protoreflect.Message); isMessage {
			messages = append(messages, message)
		}
		return nil
	})
	field := protowire.AppendTag(nil, protowire.Number(1000+c.random.IntN(1000)), protowire.VarintType)
	messages[c.random.IntN(len(messages))].SetUnknown(protowire.AppendVarint(field, c.random.Uint64()))
}

// sendUnknownFields sends an append, and commands that change nothing if they are accepted, to the group's leader.
func (c *testClient) sendUnknownFields(ctx context.Context, group *client.Group) {
	leader := c.getStatus(ctx, group).GetLeader()
	if leader == "" {
		return
	}
	connection, err := grpc.NewClient("passthrough:///"+leader, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		c.t.Errorf("connect to %s: %v", leader, err)
		return
	}
	defer connection.Close()
	invokeMethod := func(method string, request, response proto.Message) error {
		c.addUnknownField(request)
		return connection.Invoke(ctx, method, request, response)
	}
	call, response := c.beginAppend(c.allocateSmallRecord()), &api.AppendResponse{}
	records := []*api.NewRecord{{Data: call.records[0].generateData()}}
	err = invokeMethod(api.Log_Append_FullMethodName, &api.AppendRequest{GroupId: group.ID(), Records: records, Options: &api.AppendOptions{}}, response)
	c.recordAppend(api.Log_Append_FullMethodName, group.ID(), call, client.AppendResult{Offset: response.Offset}, err)
	for _, request := range []*api.CommandRequest{
		{Command: &api.CommandRequest_SetRetention{SetRetention: &api.Retention{}}},
		{Command: &api.CommandRequest_Truncate{Truncate: &api.Truncate{}}},
		{Command: &api.CommandRequest_SetCursor{SetCursor: &api.SetCursor{Name: cursorName}}},
		{Command: &api.CommandRequest_DeleteCursor{DeleteCursor: &api.DeleteCursor{Name: "absent"}}},
		{Command: &api.CommandRequest_Skip{Skip: &api.Skip{}}},
	} {
		request.GroupId = group.ID()
		c.countResult(api.Log_Execute_FullMethodName, invokeMethod(api.Log_Execute_FullMethodName, request, &api.GroupStatus{}))
	}
	for method, messages := range map[string][2]proto.Message{
		api.Cluster_SetDefaultRetention_FullMethodName: {&api.Retention{}, &api.Retention{}},
		api.Cluster_RevokeCertificate_FullMethodName:   {&api.RevokedCertificate{Serial: "1f"}, &api.RevokedCertificates{}},
		api.Cluster_CreateGroups_FullMethodName:        {&api.CreateGroupsRequest{Groups: []string{"created"}}, &api.Routes{}},
	} {
		c.countResult(method, invokeMethod(method, messages[0], messages[1]))
	}
}
