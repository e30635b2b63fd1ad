package placement

import (
	"context"
	"math"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/placement/metapb"
)

type copySourcePeer struct {
	metapb.UnimplementedPeerServer
	copiesByGroupID map[uint64]*pb.SourceLog
	response        *api.RecoverGroupResponse
}

func (p copySourcePeer) ReadCopy(_ context.Context, request *metapb.ReadCopyRequest) (*pb.SourceResponse, error) {
	return &pb.SourceResponse{Log: p.copiesByGroupID[request.Source.GroupId]}, nil
}

func (p copySourcePeer) RecoverReplica(context.Context, *metapb.RecoverReplicaRequest) (*api.RecoverGroupResponse, error) {
	return p.response, nil
}

// startCopySource serves peer as store 1, and returns a service that can call it.
func startCopySource(t *testing.T, peer copySourcePeer) (s *Service, addresses map[uint64]string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	metapb.RegisterPeerServer(server, peer)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	s = &Service{node: mockNode{}, connections: newConnectionPool([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())})}
	t.Cleanup(s.connections.close)
	return s, map[uint64]string{1: listener.Addr().String()}
}

// chooseSourceID returns the source for a recovery of group 4, which has replaced the groups 3 and 2.
func chooseSourceID(t *testing.T, copies map[uint64]*pb.SourceLog) uint64 {
	s, addresses := startCopySource(t, copySourcePeer{copiesByGroupID: copies})
	recovery, lastTerm, err := s.chooseSources(t.Context(), "g", []uint64{4}, []uint64{3, 2}, addresses)
	require.NoError(t, err)
	require.Equal(t, copies[recovery.Clone.SourceGroupId].LastTerm, lastTerm)
	return recovery.Clone.SourceGroupId
}

func TestRecoveryReadsAReplacedGroupOnlyWithoutACopyOfALaterGroup(t *testing.T) {
	for expectedID, copies := range map[uint64]map[uint64]*pb.SourceLog{
		2: {2: {LastTerm: 9, LastIndex: 9}},
		3: {2: {LastTerm: 9, LastIndex: 9}, 3: {LastTerm: 8, LastIndex: 8}},
		4: {2: {LastTerm: 9, LastIndex: 9}, 3: {LastTerm: 8, LastIndex: 8}, 4: {LastTerm: 7, LastIndex: 7}},
	} {
		require.Equal(t, expectedID, chooseSourceID(t, copies))
	}
}

func TestRecoveryPrefersAReplacedGroupToAShorterPartialCopyOfItsSuccessor(t *testing.T) {
	state := &pb.GroupState{Index: 30}
	for name, test := range map[string]struct {
		successor  *pb.SourceLog
		expectedID uint64
	}{
		"empty learner":              {&pb.SourceLog{LastTerm: 1, LastIndex: 1, State: state}, 2},
		"lost store without entries": {&pb.SourceLog{}, 2},
		"shorter learner":            {&pb.SourceLog{LastTerm: 5, LastIndex: 9, State: state}, 2},
		"equal learner":              {&pb.SourceLog{LastTerm: 5, LastIndex: 10, State: state}, 4},
		"longer with a lower term":   {&pb.SourceLog{LastTerm: 4, LastIndex: 20, State: state}, 4},
		"shorter with a higher term": {&pb.SourceLog{LastTerm: 6, LastIndex: 9, State: state}, 4},
	} {
		require.Equal(t, test.expectedID, chooseSourceID(t, map[uint64]*pb.SourceLog{2: {LastTerm: 5, LastIndex: 10}, 4: test.successor}), name)
	}
}

func TestRecoveryKeepsRecordsFromTheDivergenceOffsetOnlyAsUnverified(t *testing.T) {
	s, addresses := startCopySource(t, copySourcePeer{response: &api.RecoverGroupResponse{FirstOffset: 2, CommittedOffset: 4, NextOffset: 5}})
	previewRecovery := func(request *api.RecoverGroupRequest, divergenceOffset uint64, mayBeOverwritten bool) (*api.RecoverGroupResponse, uint64, error) {
		recovery := &metapb.RecoverReplicaRequest{Recipient: s.buildRecipient(1), SourceAddresses: addresses, Clone: &pb.CloneRequest{}}
		return s.previewRecovery(t.Context(), request, recovery, divergenceOffset, mayBeOverwritten)
	}
	request := &api.RecoverGroupRequest{AcceptDataLoss: true}
	for _, divergenceOffset := range []uint64{5, math.MaxUint64} {
		response, _, err := previewRecovery(request, divergenceOffset, false)
		require.NoError(t, err)
		require.Nil(t, response.UnverifiedOffsets)
	}
	_, _, err := previewRecovery(request, 3, false)
	require.ErrorContains(t, err, "other records at offsets [3, 5)")
	_, divergenceOffset, err := previewRecovery(request, 5, true)
	require.ErrorContains(t, err, "other records at offsets [4, 5)")
	require.Equal(t, uint64(4), divergenceOffset)
	for _, previewOrAccepted := range []*api.RecoverGroupRequest{{}, {AcceptDataLoss: true, AcceptUnverified: true}} {
		response, _, err := previewRecovery(previewOrAccepted, 0, false)
		require.NoError(t, err)
		require.Equal(t, []uint64{2, 5}, []uint64{response.UnverifiedOffsets.GetFirstOffset(), response.UnverifiedOffsets.GetNextOffset()})
	}
}

func TestPreviewLimitsTheCopyToTheVerifiedOffsets(t *testing.T) {
	s, addresses := startCopySource(t, copySourcePeer{response: &api.RecoverGroupResponse{NextOffset: 5}})
	for name, test := range map[string]struct {
		request  *api.RecoverGroupRequest
		expected *uint64
	}{
		"no option":            {&api.RecoverGroupRequest{}, new(uint64(7))},
		"higher before_offset": {&api.RecoverGroupRequest{BeforeOffset: new(uint64(9))}, new(uint64(7))},
		"lower before_offset":  {&api.RecoverGroupRequest{BeforeOffset: new(uint64(6))}, new(uint64(6))},
		"accept_unverified":    {&api.RecoverGroupRequest{AcceptUnverified: true}, nil},
	} {
		test.request.AcceptDataLoss = true
		recovery := &metapb.RecoverReplicaRequest{Recipient: s.buildRecipient(1), SourceAddresses: addresses, Clone: &pb.CloneRequest{BeforeOffset: test.request.BeforeOffset}}
		_, _, err := s.previewRecovery(t.Context(), test.request, recovery, 7, false)
		require.NoError(t, err, name)
		require.Equal(t, test.expected, recovery.Clone.BeforeOffset, name)
	}
}
