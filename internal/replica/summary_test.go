package replica

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/pb"
)

func TestListingHasEachRemainingReplicaOnceDespiteRemovals(t *testing.T) {
	t.Parallel()
	set := startBenchmarkHosts(t, 3*scanPageCount)[0].set
	var listing Listing[*pb.ReplicaSummary]
	pageCount := 1
	for ; !set.AddSummaryPage(&listing, 0, math.MaxUint64); pageCount++ {
		for position := range 10 {
			r := set.ordered[position]
			set.Remove(r.log.GroupID(), r.id, func() {})
		}
	}
	require.Equal(t, 3, pageCount)
	counts := map[uint64]int{}
	for _, summary := range listing.Items {
		counts[summary.Group.GroupId]++
	}
	require.Equal(t, len(counts), len(listing.Items))
	for groupID := range set.replicas {
		require.Equal(t, 1, counts[groupID], "group %d", groupID)
	}
}
