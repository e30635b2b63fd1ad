package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/health"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
)

// getProblem returns the verdict of node1, the leader, on n.
func (s *scenario) getProblem(n *node) pb.Problem {
	return health.FindProblem(s.node1.getSummary(s.g).Problems, n.id)
}

func (s *scenario) waitForProblem(timeout time.Duration, n *node, expected pb.Problem) {
	s.t.Helper()
	s.waitFor(timeout, expected.String(), func() bool { return s.getProblem(n) == expected })
}

// dropAllButHeartbeats keeps entries and snapshots from reaching n.
func (s *scenario) dropAllButHeartbeats(n *node) {
	s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool { return to == n && e.Kind != raftgroup.KindHeartbeat }
}

// I12: the number of missing entries does not matter.
func TestFollowerOneEntryBehindForGoodIsUnhealthy(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.dropAllButHeartbeats(s.node3)
		s.commitAppend(s.node1)
		s.runFor(pb.MaxReplicaLag / 2)
		require.Equal(t, pb.Problem_PROBLEM_NONE, s.getProblem(s.node3))
		s.waitForProblem(pb.MaxReplicaLag, s.node3, pb.Problem_PROBLEM_LAGGING)
		require.Len(t, s.node1.getSummary(s.g).Problems, 1)
		s.network.shouldDrop = nil
		s.waitForProblem(stepTimeout, s.node3, pb.Problem_PROBLEM_NONE)
	})
}

func TestFollowerBehindTruncationPointIsNotCaughtUp(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.dropAllButHeartbeats(s.node3)
		s.commitAppend(s.node1)
		s.commitAppend(s.node1)
		s.commitTruncation(s.node1, s.g.getLast().NextOffset)
		s.node1.post(func() {
			require.Equal(t, api.Code_CODE_CONFLICT, s.node1.set.TransferLeader(s.g.id, s.node3.id).GetCode())
		})
		s.waitForProblem(pb.MaxReplicaLag+time.Second, s.node3, pb.Problem_PROBLEM_NEEDS_SNAPSHOT)
		s.network.shouldDrop = nil
	})
}

func TestFollowerThatFetchesEveryPayloadLateStaysHealthy(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		for range 5 {
			s.node3.areFetchesSuspended = true
			s.commitOperation(s.node1, s.newImport(), s.node2)
			for range 10 {
				s.runFor(pb.MaxReplicaLag / 20)
				require.Equal(t, pb.Problem_PROBLEM_NONE, s.getProblem(s.node3))
			}
			s.node3.areFetchesSuspended = false
			s.waitUntilCaughtUp(stepTimeout, s.node3)
		}
	})
}

// Neither of these waits for pb.MaxReplicaLag.
func TestFullOrReturningFollowerIsUnhealthyAtOnce(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.kill()
		s.waitForProblem(stepTimeout, s.node3, pb.Problem_PROBLEM_UNREACHABLE)
		s.commitOperation(s.node1, s.newImport(), s.node2)
		s.node3.start()
		s.node3.areFetchesSuspended = true
		s.waitForProblem(stepTimeout, s.node3, pb.Problem_PROBLEM_LAGGING)
		s.node3.areFetchesSuspended = false
		s.waitForProblem(stepTimeout, s.node3, pb.Problem_PROBLEM_NONE)

		s.fillDisk(s.node3, exhaustedFreeBytes)
		s.commitAppend(s.node1)
		s.waitForProblem(stepTimeout, s.node3, pb.Problem_PROBLEM_DISK_FULL)
	})
}
