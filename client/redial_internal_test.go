package client

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/milvale/sidelog/api"
)

func TestOnlyEvidenceOfAWrongNodeClosesAConnection(t *testing.T) {
	t.Parallel()
	const address, otherAddress = "node.test:1", "other.test:1"
	timeout := status.Error(codes.DeadlineExceeded, "no answer")
	for name, test := range map[string]struct {
		answeredAddress                    string
		clusterID                          uint64
		probeError, pingError              error
		isReplicaAddress, expectsWrongNode bool
	}{
		"expected node":        {answeredAddress: address, clusterID: 1, isReplicaAddress: true},
		"alias":                {answeredAddress: otherAddress, clusterID: 1},
		"congested connection": {probeError: timeout},
		"internal error":       {probeError: api.Refusedf(api.Code_CODE_INTERNAL, "injected")},
		"other node":           {answeredAddress: otherAddress, clusterID: 1, isReplicaAddress: true, expectsWrongNode: true},
		"no cluster":           {answeredAddress: address, expectsWrongNode: true},
		"silent node":          {probeError: timeout, pingError: timeout, expectsWrongNode: true},
	} {
		// The interceptor answers every call, so nothing is dialed.
		answerCall := func(_ context.Context, _ string, _, response any, _ *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
			nodeStatus, isProbe := response.(*api.NodeStatus)
			if !isProbe {
				return test.pingError
			}
			nodeStatus.Address, nodeStatus.ClusterId = test.answeredAddress, test.clusterID
			return test.probeError
		}
		c, err := New(Config{Addresses: []string{address}, ClusterID: 1, DialOptions: []grpc.DialOption{grpc.WithUnaryInterceptor(answerCall)}})
		require.NoError(t, err)
		n := c.getNode(address)
		n.isAdvertised.Store(test.isReplicaAddress)
		n.ping(n.readClock())
		assert.Equal(t, test.expectsWrongNode, n.reachesWrongNode(t.Context(), transferConnection), name)
		require.NoError(t, c.Close())
	}
}
