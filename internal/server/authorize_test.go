package server

import (
	"bytes"
	"context"
	"crypto/tls"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/security"
)

func TestEveryPublicRPCHasARule(t *testing.T) {
	for _, service := range []grpc.ServiceDesc{api.Log_ServiceDesc, api.Cluster_ServiceDesc} {
		for _, method := range listMethods(t, service.ServiceName) {
			require.Contains(t, rules, method)
		}
	}
}

func listMethods(t *testing.T, service string) (names []string) {
	descriptor, err := protoregistry.GlobalFiles.FindDescriptorByName(protoreflect.FullName(service))
	require.NoError(t, err)
	methods := descriptor.(protoreflect.ServiceDescriptor).Methods()
	for index := range methods.Len() {
		names = append(names, "/"+service+"/"+string(methods.Get(index).Name()))
	}
	return names
}

func createCertificates(t *testing.T) security.IssueOptions {
	directory := t.TempDir()
	options := security.IssueOptions{AuthorityDirectory: directory, OutputDirectory: directory, Lifetime: time.Hour, Overwrite: true}
	_, err := security.CreateAuthority(directory, time.Hour)
	require.NoError(t, err)
	_, err = security.IssueNode(options, []string{"127.0.0.1"})
	require.NoError(t, err)
	for name, grant := range map[string]security.Grant{
		"admin":  {Role: security.RoleAdmin},
		"writer": {Role: security.RoleWrite, Prefix: "team."},
		"reader": {Role: security.RoleRead, Prefix: "team."},
	} {
		_, err = security.IssueClient(options, name, []security.Grant{grant})
		require.NoError(t, err)
	}
	return options
}

func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	certificates := createCertificates(t)
	directory, exportDirectory := certificates.OutputDirectory, t.TempDir()
	c := startCluster(t, Config{CertDirectory: directory, ExportDirectory: exportDirectory})
	writer, reader := newTLSCaller(t, directory, "writer"), newTLSCaller(t, directory, "reader")
	anonymous, plaintext := testCaller{t: t, tls: &tls.Config{RootCAs: c.tls.RootCAs}}, testCaller{t: t}
	leader, follower := c.createGroup(c.addresses[0], "team.a")
	otherLeader, _ := c.createGroup(leader, "other")
	otherID := uint64(c.send("GET", leader, "/v1/groups/other", nil).requireJSON(http.StatusOK)["group_id"].(float64))

	t.Run("HTTP roles", func(t *testing.T) {
		data := generateBytes(1, 2<<20)
		writer.appendRecord(follower, "team.a", data)
		writer.send("POST", follower, "/v1/groups/team.a/records", newChunkedBody(data)).requireStatus(http.StatusOK)
		require.True(t, bytes.Equal(data, reader.send("GET", follower, "/v1/groups/team.a/records/1", nil).body))
		reader.send("GET", leader, "/v1/groups?prefix=team.", nil).requireStatus(http.StatusOK)
		reader.send("GET", follower, "/v1/groups/team.a/records", nil).requireStatus(http.StatusOK)
		reader.send("GET", leader, "/metrics", nil).requireStatus(http.StatusOK)
		c.send("GET", leader, "/debug/pprof/heap", nil).requireStatus(http.StatusOK)
		c.waitForStatusOK(leader, "/readyz") // It stays 200 from then on.
		for caller, requests := range map[*testCaller][]string{
			&reader: {
				"POST /v1/groups/team.a/records", "POST /v1/groups/team.a/truncate?before=1", "GET /v1/groups/other/records/0", "GET /v1/groups", "GET /",
				"GET /v1/groups/other/records?from_time=0", "GET /v1/groups/other/records?follow",
			},
			&writer: {
				"POST /v1/groups/other/records", "PUT /v1/groups/team.b", "DELETE /v1/groups/team.a", "GET /debug/pprof/heap",
				"POST /v1/groups/team.a/truncate?before=1&force", "PUT /v1/groups/team.a/retention",
			},
			&anonymous: {"GET /v1/groups/team.a", "GET /metrics", "GET /"},
			&plaintext: {"GET /v1/groups/team.a", "GET /metrics", "GET /"},
		} {
			for _, request := range requests {
				method, path, _ := strings.Cut(request, " ")
				caller.send(method, leader, path, nil).requireRefusal(http.StatusForbidden, "permission_denied")
			}
			caller.send("GET", leader, "/readyz", nil).requireStatus(http.StatusOK)
		}
	})

	t.Run("streams authorize each group", func(t *testing.T) {
		log := api.NewLogClient(writer.dial(otherLeader))
		stream, err := log.AppendStream(t.Context())
		require.NoError(t, err)
		pinned := newAppendRequest("team.a", 1)
		pinned.GroupId = otherID
		for request, expected := range map[*api.AppendRequest]api.Code{
			newAppendRequest("other", 0): api.Code_CODE_PERMISSION_DENIED, pinned: api.Code_CODE_GROUP_NOT_FOUND,
		} {
			require.NoError(t, stream.Send(&api.AppendRequests{Requests: []*api.AppendRequest{request}}))
			message, err := stream.Recv()
			require.NoError(t, err)
			require.Equal(t, expected, message.Responses[0].Error.GetCode())
		}
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, beginUpload(t, log, &api.UploadHeader{Group: "other"}).receiveError())
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, beginUpload(t, log, &api.UploadHeader{Group: "team.a", GroupId: otherID}).receiveError())
		read, err := log.ReadRecord(t.Context(), &api.ReadRecordRequest{Group: "other"})
		require.NoError(t, err)
		_, err = read.Recv()
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)

		s := subscribe(t.Context(), t, log, "other")
		require.NoError(t, s.stream.Send(&api.SubscribeRequest{Add: []*api.ReadRequest{{Group: "team.a", GroupId: otherID}}}))
		s.receiveUntil(func() bool { return len(s.lastEvents) == 2 })
		require.Equal(t, api.Code_CODE_PERMISSION_DENIED, s.lastEvents["other"].Error.GetCode())
		require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, s.lastEvents["team.a"].Error.GetCode())
	})

	t.Run("a link needs the role read", func(t *testing.T) {
		log := api.NewLogClient(reader.dial(otherLeader))
		_, err := log.LinkRecord(t.Context(), &api.LinkRecordRequest{Group: "other"})
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		request := &api.LinkRecordRequest{Group: "team.a", GroupId: otherID, MarkerPath: filepath.Join(exportDirectory, api.LinkMarkerPrefix+"x")}
		_, err = log.LinkRecord(t.Context(), request)
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
	})

	t.Run("a foreign group_id is refused before any wait for min_offset", func(t *testing.T) {
		log := api.NewLogClient(reader.dial(otherLeader))
		ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
		defer cancel()
		_, err := log.Read(ctx, &api.ReadRequest{Group: "team.a", GroupId: otherID, MinOffset: 99, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
		read, err := log.ReadRecord(ctx, &api.ReadRecordRequest{Group: "team.a", GroupId: otherID, MinOffset: 99, Consistency: api.Consistency_CONSISTENCY_FOLLOWER})
		require.NoError(t, err)
		_, err = read.Recv()
		requireCode(t, api.Code_CODE_GROUP_NOT_FOUND, err)
	})

	t.Run("callers without a certificate reach no RPC", func(t *testing.T) {
		for _, caller := range []testCaller{anonymous, plaintext} {
			_, err := api.NewClusterClient(caller.dial(leader)).GetNodeStatus(t.Context(), &api.GetNodeStatusRequest{})
			requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
		}
	})

	t.Run("an admin is not a peer", func(t *testing.T) {
		conn := c.dial(leader)
		for _, method := range listMethods(t, "sidelog.internal.Peer") {
			requireCode(t, api.Code_CODE_PERMISSION_DENIED, conn.Invoke(t.Context(), method, &emptypb.Empty{}, &emptypb.Empty{}))
		}
		require.Contains(t, string(c.send("GET", leader, "/metrics", nil).body), "sidelog_certificate_expiry_timestamp_seconds")

		config := c.tls.Clone()
		config.NextProtos = []string{protocolPeer}
		peer, err := tls.Dial("tcp", leader, config)
		require.NoError(t, err)
		defer peer.Close()
		// The peer protocol would wait for a handshake for longer than this deadline.
		require.NoError(t, peer.SetReadDeadline(time.Now().Add(2*time.Second)))
		_, err = peer.Read(make([]byte, 1))
		require.ErrorContains(t, err, "EOF")
	})

	t.Run("reflection", func(t *testing.T) {
		stream, err := grpc_reflection_v1.NewServerReflectionClient(reader.dial(leader)).ServerReflectionInfo(t.Context())
		require.NoError(t, err)
		require.NoError(t, stream.Send(&grpc_reflection_v1.ServerReflectionRequest{
			MessageRequest: &grpc_reflection_v1.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: api.Log_ServiceDesc.ServiceName},
		}))
		response, err := stream.Recv()
		require.NoError(t, err)
		require.NotEmpty(t, response.GetFileDescriptorResponse().GetFileDescriptorProto())
	})

	t.Run("certificates reload without a restart", func(t *testing.T) {
		_, err := security.IssueNode(certificates, []string{"127.0.0.1", "renewed.test"})
		require.NoError(t, err)
		result := c.send("GET", leader, "/v1/groups/team.a", nil).requireStatus(http.StatusOK)
		require.Equal(t, []string{"renewed.test"}, result.TLS.PeerCertificates[0].DNSNames)
	})
}

func TestWriterSupersedesDeletionsAndCreatesNoGroup(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	c.createGroup(c.addresses[0], "team.a")
	sendRequest := func(callerName, address string, names ...string) (*api.Routes, error) {
		cluster := api.NewClusterClient(newTLSCaller(t, directory, callerName).dial(address))
		return cluster.CreateGroups(t.Context(), &api.CreateGroupsRequest{Groups: names, ExistingOnly: true})
	}
	for _, address := range c.addresses {
		routes, err := sendRequest("writer", address, "team.a", "team.missing")
		require.NoError(t, err)
		require.Nil(t, routes.Routes[0].Error)
		require.Equal(t, api.Code_CODE_GROUP_NOT_FOUND, routes.Routes[1].Error.GetCode())
	}
	for callerName, name := range map[string]string{"reader": "team.a", "writer": "other"} {
		_, err := sendRequest(callerName, c.addresses[0], name)
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	}
}

func TestForbiddenNameFailsNoOtherNameOfItsLookup(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	c.createGroup(c.addresses[0], "team.a")
	c.createGroup(c.addresses[0], "other")
	for _, address := range c.addresses {
		cluster := api.NewClusterClient(newTLSCaller(t, directory, "reader").dial(address))
		response, err := cluster.ResolveGroups(t.Context(), &api.ResolveGroupsRequest{Groups: []string{"other", "missing", "team.a"}})
		require.NoError(t, err)
		require.NotZero(t, response.Routes[2].GroupId)
		for _, route := range response.Routes[:2] {
			require.Equal(t, api.Code_CODE_PERMISSION_DENIED, route.Error.GetCode())
			require.EqualExportedValues(t, &api.Route{Group: route.Group, Error: route.Error}, route)
		}
		_, err = cluster.ResolveGroups(t.Context(), &api.ResolveGroupsRequest{Groups: []string{"other", "missing"}})
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, err)
	}
}

func TestWatchNeedsTheReadRoleOnItsPrefix(t *testing.T) {
	t.Parallel()
	directory := createCertificates(t).OutputDirectory
	c := startCluster(t, Config{CertDirectory: directory})
	cluster := api.NewClusterClient(newTLSCaller(t, directory, "reader").dial(c.addresses[0]))
	receiveFirst := func(prefix string) error {
		stream, err := cluster.WatchRoutes(t.Context(), &api.WatchRoutesRequest{Prefix: prefix})
		require.NoError(t, err)
		_, err = stream.Recv()
		return err
	}
	for _, prefix := range []string{"", "tea", "other"} {
		requireCode(t, api.Code_CODE_PERMISSION_DENIED, receiveFirst(prefix))
	}
	require.Eventually(t, func() bool { return receiveFirst("team.") == nil }, time.Minute, 50*time.Millisecond)
}
