package degradation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFaultyNodesOfALargeClusterAreDegradedAlthoughTheyArePeers(t *testing.T) {
	t.Parallel()
	m := newCopysetModel(300, 1)
	m.runFor(3 * time.Second)
	slowIndexes := append([]int{0, 50, 100, 150, 200, 250, 299}, m.nodes[0].peerIndexes[0], m.nodes[0].peerIndexes[4], m.nodes[0].peerIndexes[10])
	fullIndexes := []int{m.nodes[0].peerIndexes[2], 10, 20}
	m.injectFault(faultCases["full disk"].fault, 0, fullIndexes...)
	m.injectFault(conditions{isUnreachable: true}, 0, 30, 60, 90)
	m.injectFault(conditions{delay: delayFault.delay, lossShare: 0.02}, 4*time.Second, slowIndexes...)
	expectedIndexes := slices.Sorted(slices.Values(slices.Concat(slowIndexes, fullIndexes)))
	require.Equal(t, expectedIndexes, m.listEverDegraded())

	m.injectFault(conditions{}, 4*time.Second, 0)
	require.True(t, m.nodes[0].GetStatus().IsDegraded(), "four degraded peers must not end the hold time")
}

func TestOverloadOfAThirdOfALargeClusterDegradesNoNode(t *testing.T) {
	t.Parallel()
	m := newCopysetModel(150, 1)
	m.runFor(3 * time.Second)
	m.injectFault(delayFault, 6*time.Second, m.random.Perm(150)[:50]...)
	require.Empty(t, m.listEverDegraded())
}

func TestSparseUploadsRevealASlowNode(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		m := newCopysetModel(45, seed)
		m.runFor(3 * time.Second)
		m.injectFault(conditions{isUploadSlow: true}, eventWindow, 0)
		require.Equal(t, []int{0}, m.listEverDegraded(), "seed %d", seed)
		require.Equal(t, CauseUploads, GetCause(m.nodes[0].GetStatus().Reason))
	}
}

func TestSparseUploadsThatLagAnywhereDegradeNoNode(t *testing.T) {
	t.Parallel()
	for _, lagShare := range []float64{0.05, 0.1, 0.5} {
		m := newCopysetModel(45, 1)
		m.runFor(10 * time.Second)
		m.lagShare = lagShare
		m.runFor(eventWindow)
		require.Empty(t, m.listEverDegraded(), "%v of the uploads lag", lagShare)
	}
}

func TestOnePauseDuringSparseUploadsIsNoFault(t *testing.T) {
	m := newCopysetModel(45, 1)
	m.uploadPeriod = time.Hour
	m.runFor(3 * time.Second)
	for _, peerIndex := range m.nodes[0].peerIndexes[:5] {
		m.nodes[peerIndex].lagTimes[0] = m.now
	}
	m.runFor(10 * time.Second)
	require.Empty(t, m.listEverDegraded())
}
