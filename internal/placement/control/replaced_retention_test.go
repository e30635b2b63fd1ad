package control

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/testing/knownbug"
)

// isReturningReplicaListed recovers 10 records, through index 20 of term 5, and retires replica once the successor has reported successorFirstOffset.
func isReturningReplicaListed(t *testing.T, replica *pb.ReplicaSummary, successorFirstOffset uint64) bool {
	f, former := newReplacementFixture(t)
	successor := f.GetConfig(f.replaceGroup(t, former.GroupId, 10))
	log := f.findReplacedLog(former.GroupId)
	log.LastIndex, log.CommittedOffset = 20, 10
	f.observeReplica(f.stores[1], &pb.ReplicaSummary{Group: successor, ReplicaId: successor.FindStore(1).ReplicaId, FirstOffset: successorFirstOffset})
	replica.Group, replica.ReplicaId, replica.LastNextOffset = former, former.FindStore(3).ReplicaId, 10
	replica.Deleted, replica.IsRetired = true, true
	f.completeRetirement(f.stores[3], former.GroupId, replica)
	return f.isRetired(former.GroupId)
}

func TestReturningReplicaWithLaterEntriesKeepsTruncatedRecords(t *testing.T) {
	for name, test := range map[string]struct {
		replica              *pb.ReplicaSummary
		successorFirstOffset uint64
		isListed             bool
	}{
		"a later index":       {&pb.ReplicaSummary{LastTerm: 5, LastIndex: 21}, 4, true},
		"a later term":        {&pb.ReplicaSummary{LastTerm: 6, LastIndex: 19}, 4, true},
		"the same entries":    {&pb.ReplicaSummary{LastTerm: 5, LastIndex: 20}, 4, false},
		"the same truncation": {&pb.ReplicaSummary{LastTerm: 5, LastIndex: 21, FirstOffset: 4}, 4, false},
		"no records":          {&pb.ReplicaSummary{LastTerm: 5, LastIndex: 21, FirstOffset: 10}, 12, false},
	} {
		require.Equal(t, test.isListed, isReturningReplicaListed(t, test.replica, test.successorFirstOffset), name)
	}
}

func TestReplicaWithALaterRetentionReturnsBeforeTheTruncation(t *testing.T) {
	var violation error
	if !isReturningReplicaListed(t, &pb.ReplicaSummary{LastTerm: 5, LastIndex: 21}, 0) {
		violation = errors.New("the replica is destroyed, although its entry 21 may replace the successor's retention")
	}
	knownbug.ExpectFailure(t, "A recovery from an outdated replica can apply a replaced retention", violation)
}
