package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/storage/faultfs"
)

const (
	scenarioSeedCount = 3
	// failoverTimeout is how soon a connected majority must take writes after a leader failure.
	failoverTimeout = 3 * time.Second
	// stepTimeout bounds a step that needs no election. It is shorter than sweepInterval,
	// so the sweep cannot hide a missing wake-up.
	stepTimeout = 2 * time.Second
)

// scenario is a cluster with one settled group. Its voters are the first nodes, and node1 leads.
type scenario struct {
	*cluster
	g                   *group
	node1, node2, node3 *node
}

// runScenario runs script for a few seeds, and then checks that the cluster recovers.
func runScenario(t *testing.T, nodeCount, voterCount int, script func(*testing.T, *scenario)) {
	t.Parallel()
	for seed := range uint64(scenarioSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runCluster(t, seed, nodeCount, func(c *cluster) {
				voters := c.nodes[:voterCount]
				s := &scenario{cluster: c, g: c.addGroup(voters, voters), node1: c.nodes[0], node2: c.nodes[1], node3: c.nodes[2]}
				s.g.usesForce = true
				c.runUntil(stepTimeout, c.findDivergence)
				c.runFor(3 * detectorInterval)
				require.Equal(c.t, []*node{s.node1}, s.g.listLeaders())
				script(c.t, s)
				c.repeat(controllerInterval, c.runController)
				c.checkRecovery()
			})
		})
	}
}

// answer is the result of a request, once isSet.
type answer[T any] struct {
	isSet bool
	value T
	err   *api.Error
}

func (a *answer[T]) set(value T, err *api.Error) { *a = answer[T]{true, value, err} }

// waitForSuccess runs a request and requires that it succeeds.
func waitForSuccess[T any](s *scenario, start func(done func(T, *api.Error))) T {
	s.t.Helper()
	var result answer[T]
	start(result.set)
	s.waitFor(stepTimeout, "an answer", func() bool { return result.isSet })
	require.Nil(s.t, result.err)
	return result.value
}

// startAttempt sends one attempt, which is not retried.
func (s *scenario) startAttempt(n *node, o *operation, stageOn ...*node) *attempt {
	a := o.newAttempt()
	a.stageOn = stageOn
	a.send(n, func(*api.Error) {})
	return a
}

func (s *scenario) waitForAnswer(a *attempt) *api.Error {
	s.t.Helper()
	s.waitFor(stepTimeout, fmt.Sprint("the answer to attempt ", a.id), func() bool { return a.isAnswered })
	return a.err
}

func (s *scenario) newImport() *operation {
	o := s.g.newOperation()
	o.isSideloaded = true
	return o
}

func (s *scenario) commitOperation(n *node, o *operation, stageOn ...*node) {
	s.t.Helper()
	require.Nil(s.t, s.waitForAnswer(s.startAttempt(n, o, stageOn...)))
}

func (s *scenario) commitAppend(n *node) {
	s.t.Helper()
	s.commitOperation(n, s.g.newOperation())
}

func (s *scenario) commitTruncation(n *node, beforeOffset uint64) {
	s.t.Helper()
	waitForSuccess(s, func(done func(*replica.View, *api.Error)) { s.g.truncate(n, beforeOffset, done) })
}

// commitMembershipChange first gives the members time to catch up.
func (s *scenario) commitMembershipChange(leader *node, kind pb.MembershipChange_Kind, member *node) {
	s.t.Helper()
	s.runFor(3 * replica.TickInterval)
	waitForSuccess(s, func(done func(*pb.Descriptor, *api.Error)) { s.g.changeMembership(leader, kind, member.id, done) })
}

func (s *scenario) startTransfer(from, to *node) {
	from.post(func() { require.Nil(s.t, from.set.TransferLeader(s.g.id, to.id)) })
}

// waitForLeader returns the first of candidates to lead.
func (s *scenario) waitForLeader(timeout time.Duration, candidates ...*node) (leader *node) {
	s.t.Helper()
	s.waitFor(timeout, "a new leader", func() bool {
		for _, n := range s.g.listLeaders() {
			if slices.Contains(candidates, n) {
				leader = n
			}
		}
		return leader != nil
	})
	return leader
}

func (s *scenario) waitUntilCaughtUp(timeout time.Duration, n *node) {
	s.t.Helper()
	s.waitFor(timeout, fmt.Sprint("the catch-up of store ", n.id), func() bool { return n.getSummary(s.g).GetAppliedIndex() == s.g.getLast().Index })
}

// countDuring returns how many events of a kind occur while run runs.
func (s *scenario) countDuring(kind string, run func()) int {
	before := s.counts[kind]
	run()
	return s.counts[kind] - before
}

// dropEntries drops every append that has entries. Heartbeats still pass.
func (s *scenario) dropEntries() {
	s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool {
		return len(e.Entries) > 0
	}
}

// fillDisk returns once the node and its peers have noticed.
func (s *scenario) fillDisk(n *node, freeBytes int64) {
	n.setDiskFaults(faultfs.Faults{FreeBytes: &freeBytes})
	s.runFor(time.Second + 2*detectorInterval)
}

// freezeDetector keeps every peer's status as it is, and suppresses all events about peers.
func (n *node) freezeDetector() {
	for _, view := range n.peers {
		view.isFrozen = true
	}
}
