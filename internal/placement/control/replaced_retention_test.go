package control

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

// The recovery has kept the offsets [4, 10) of a log that ends in term 5, perhaps with an uncommitted truncation.
func TestReturningReplicaOfALaterTermKeepsTruncatedRecords(t *testing.T) {
	for name, test := range map[string]struct {
		replica  *pb.ReplicaSummary
		isListed bool
	}{
		"a later term":        {&pb.ReplicaSummary{LastTerm: 6, LastNextOffset: 10}, true},
		"the same term":       {&pb.ReplicaSummary{LastTerm: 5, LastNextOffset: 10}, false},
		"the same truncation": {&pb.ReplicaSummary{LastTerm: 6, FirstOffset: 4, LastNextOffset: 10}, false},
		"no records":          {&pb.ReplicaSummary{LastTerm: 6, FirstOffset: 2, LastNextOffset: 2}, false},
	} {
		f, former := newReplacementFixture(t)
		f.replaceGroup(t, former.GroupId, 10)
		log, replica := f.findReplacedLog(former.GroupId), test.replica
		log.FirstOffset, log.CommittedOffset = 4, 10
		replica.Group, replica.ReplicaId, replica.Deleted, replica.IsRetired = former, former.FindStore(3).ReplicaId, true, true
		f.completeRetirement(f.stores[3], former.GroupId, replica)
		require.Equal(t, test.isListed, f.isRetired(former.GroupId), name)
	}
}
