package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/internal/replica"
	"github.com/milvale/sidelog/internal/replica/raftgroup"
	"github.com/milvale/sidelog/internal/testing/slow"
)

// rebootNodes starts each node on its current disk, which it cannot tell from an image.
func (s *scenario) rebootNodes(nodes ...*node) {
	for _, n := range nodes {
		n.cutPower()
	}
	for _, n := range nodes {
		n.confirmations = &peerConfirmations{unprovenStartID: s.allocateID()}
		n.start()
	}
}

func declareLost(lost *node, recipients ...*node) {
	for _, n := range recipients {
		n.post(func() { n.set.OmitLostStores([]uint64{lost.id}) })
	}
}

func (s *scenario) requireNoLeader() {
	s.t.Helper()
	s.runFor(2 * failoverTimeout)
	require.Empty(s.t, s.g.listLeaders())
}

func isConfirmationMessage(e *replica.Envelope) bool {
	return e.Kind == raftgroup.KindLogQuery || e.Kind == raftgroup.KindLogReport
}

// The store that returns at the end is an ordinary lagging voter.
func TestNewestLogContinuesOnceEverySurvivorKnowsOfTheLostVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.isolate(s.node3)
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.healPartitions()
		s.rebootNodes(s.node2, s.node3)
		s.requireNoLeader()
		declareLost(s.node1, s.node2)
		s.requireNoLeader()
		declareLost(s.node1, s.node3)
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2))
	})
}

// The rebooted voter discards every pre-vote until it has a bound, so the survivor's backoff is at its maximum by then.
func TestSurvivorCampaignsRightAfterItsReportToARebootedVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.rebootNodes(s.node3)
		s.requireNoLeader()
		declareLost(s.node1, s.node3)
		s.commitAppend(s.waitForLeader(3*replica.TickInterval, s.node2))
	})
}

// The rebooted voter repeats its queries until it has a leader, also while it stores its vote.
func TestQueriesOfARebootedVoterDoNotRestartARunningElection(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		s.node3.cutPower()
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.rebootNodes(s.node3)
		s.requireNoLeader()
		s.node3.minCommitDelay = 2 * time.Second
		declareLost(s.node1, s.node3)
		voteRequestCount := s.countDuring(raftgroup.KindVote.String(), func() { s.waitForLeader(time.Minute, s.node2) })
		require.Equal(t, 2, voteRequestCount, "one campaign asks each other voter once")
		s.node3.minCommitDelay = 0
	})
}

// I7: node2 is the only voter that still has the record.
func TestOldImageWaitsForEveryVoterThatIsNotLost(t *testing.T) {
	runScenario(t, 5, 5, func(t *testing.T, s *scenario) {
		image := s.copyDisk(s.node3)
		s.isolate(s.nodes[3:]...)
		s.commitAppend(s.node1)
		s.node1.cutPower()
		s.node2.cutPower()
		s.startFromCopy(s.node3, image)
		s.healPartitions()
		declareLost(s.node1, s.nodes[2:]...)
		s.requireNoLeader()
		require.Equal(t, []uint64{s.node2.id}, s.node3.set.DescribeUnconfirmed().AwaitedStoreIDs)
		s.node2.start()
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node2))
	})
}

// I7: the leader commits with the image's forgotten acknowledgement after the others have reported, and only then dies.
func TestReportsFromBeforeTheDeclarationGiveNoBound(t *testing.T) {
	runScenario(t, 5, 5, func(t *testing.T, s *scenario) {
		holder, restored := s.node2, s.node3
		image := s.copyDisk(restored)
		s.network.shouldDrop = func(_, to *node, e *replica.Envelope) bool { return len(e.Entries) > 0 && to != restored }
		attempt := s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(replica.TickInterval)
		s.node1.freezeDetector()
		s.startFromCopy(restored, image)
		s.network.cutLinks = []link{{s.node1.id, restored.id}, {restored.id, s.node1.id}}
		s.runFor(5 * replica.TickInterval)
		s.network.shouldDrop = func(from, to *node, e *replica.Envelope) bool {
			return (len(e.Entries) > 0 && to != holder) || (from == holder && to == restored)
		}
		require.Nil(t, s.waitForAnswer(attempt))
		s.node1.cutPower()
		holder.cutPower()
		s.network.shouldDrop = nil
		declareLost(s.node1, s.nodes[2:]...)
		s.requireNoLeader()
	})
}

// I7: the declaration is false, and only the image knew of the term that node2 has led. Two leaders of that term would fail the run.
func TestLeaderAfterADeclarationSharesNoTermWithTheLostVoter(t *testing.T) {
	runScenario(t, 3, 3, func(t *testing.T, s *scenario) {
		image := s.copyDisk(s.node3)
		s.node1.cutPower()
		s.network.shouldDrop = func(from, _ *node, e *replica.Envelope) bool {
			return len(e.Entries) > 0 || (from == s.node3 && e.Kind == raftgroup.KindPreVote)
		}
		lostTerm := s.waitForLeader(2*failoverTimeout, s.node2).getSummary(s.g).Term
		s.node2.cutPower()
		s.network.shouldDrop = nil
		s.startFromCopy(s.node3, image)
		s.rebootNodes(s.node1)
		declareLost(s.node2, s.node1, s.node3)
		leader := s.waitForLeader(2*failoverTimeout, s.node1, s.node3)
		s.commitAppend(leader)
		require.Greater(t, leader.getSummary(s.g).Term, lostTerm)
	})
}

// startOldImageWithoutItsWitness leaves a record only on node1, which is down. node2 lags, and node3 has forgotten the record.
func (s *scenario) startOldImageWithoutItsWitness() {
	image := s.copyDisk(s.node3)
	s.isolate(s.node2)
	s.commitAppend(s.node1)
	s.node1.cutPower()
	s.startFromCopy(s.node3, image)
	s.healPartitions()
}

// I7
func TestDeclarationDoesNotEndTheWaitOfAStoreWithEvidenceOfLostWrites(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.startOldImageWithoutItsWitness()
		s.node3.cutPower()
		s.node3.confirmations.evidenceID = s.node3.confirmations.unprovenStartID
		s.node3.start()
		declareLost(s.node1, s.node2, s.node3)
		s.requireNoLeader()
	})
}

func TestDeclarationEndsTheWaitOfARebootedCopyThatHadCaughtUp(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.startFromCopy(s.node3, s.copyDisk(s.node3))
		s.node3.confirmations.evidenceID = s.node3.confirmations.unprovenStartID
		s.commitAppend(s.node1)
		s.runFor(stepTimeout)
		s.node1.cutPower()
		s.node3.cutPower()
		s.node3.confirmations.unprovenStartID = s.allocateID()
		s.node3.start()
		declareLost(s.node1, s.node2, s.node3)
		s.commitAppend(s.waitForLeader(2*failoverTimeout, s.node2, s.node3))
	})
}

// I7
func TestDeclarationEndsWhenTheStoreConnects(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.startOldImageWithoutItsWitness()
		s.network.shouldDrop = func(_, _ *node, _ *replica.Envelope) bool { return true }
		declareLost(s.node1, s.node3)
		s.node1.start()
		s.runFor(stepTimeout)
		s.node1.cutPower()
		s.network.shouldDrop = nil
		s.requireNoLeader()
	})
}

// I7: node2 returns after its declaration, and must not meet a bound that the image has taken from no other voter.
func TestDeclarationsThatLeaveNoQuorumGiveNoBound(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.node2.cutPower()
		s.startOldImageWithoutItsWitness()
		s.runFor(stepTimeout)
		declareLost(s.node1, s.node3)
		declareLost(s.node2, s.node3)
		s.runFor(stepTimeout)
		require.ElementsMatch(s.t, []uint64{s.node1.id, s.node2.id}, s.node3.set.DescribeUnconfirmed().AwaitedStoreIDs)
	})
}

func TestDeclarationEndsTheWaitForALongerLogThatTheLostVoterHadReported(t *testing.T) {
	runScenario(t, 3, 3, func(_ *testing.T, s *scenario) {
		s.dropEntries()
		s.startAttempt(s.node1, s.g.newOperation())
		s.runFor(replica.TickInterval)
		s.network.shouldDrop = func(_, _ *node, e *replica.Envelope) bool { return !isConfirmationMessage(e) }
		s.rebootNodes(s.nodes...)
		s.runFor(stepTimeout)
		s.node1.cutPower()
		s.network.shouldDrop = nil
		s.rebootNodes(s.node3)
		s.requireNoLeader()
		declareLost(s.node1, s.node2, s.node3)
		s.commitAppend(s.waitForLeader(failoverTimeout, s.node2, s.node3))
	})
}

// Each run keeps a copy of every acknowledged record: either the declarations may be false and no disk is restored,
// or one of five voters is stopped for good and another starts from old images. The harness checks each step.
func TestRandomDeclarationsLoseNoRecord(t *testing.T) {
	slow.SkipIfShort(t)
	t.Parallel()
	for seed := range uint64(24) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			voterCount, restoresImages := []int{3, 5, 5}[seed%3], seed%3 == 2
			runCluster(t, seed, voterCount, func(c *cluster) {
				s := &scenario{cluster: c, g: c.addGroup(c.nodes, c.nodes)}
				c.runUntil(stepTimeout, c.findDivergence)
				lost, survivors := c.nodes[0], c.nodes[1:]
				restored, image := survivors[0], s.copyDisk(survivors[0])
				c.network.lossProbability, c.network.staleProbability = 0.02, 0.02
				for step := range 60 {
					isLost, n := step >= 15, survivors[c.random.IntN(len(survivors))]
					if step == 15 {
						lost.cutPower()
						s.rebootNodes(survivors...)
					}
					switch action := c.random.IntN(8); {
					case restoresImages && (step == 15 || (isLost && action == 0)):
						// A leader that remembers a forgotten acknowledgement would expose the image, and end its store.
						for _, survivor := range survivors {
							survivor.cutPower()
						}
						c.runFor(maxStaleDelay)
						s.rebootNodes(survivors...)
						disk := vfs.NewMem()
						_, err := vfs.Clone(image, disk, dataDirectory, dataDirectory, vfs.CloneSync)
						c.checkNoError(err, "copy image")
						s.startFromCopy(restored, disk)
					case action == 0 && isLost:
						lost.start()
					case action == 1:
						s.rebootNodes(n)
					case action == 2:
						n.cutPower()
						n.start()
					case action == 3:
						c.healPartitions()
						c.isolate(n, c.nodes[c.random.IntN(voterCount)])
					case action == 4:
						c.healPartitions()
					case isLost:
						declareLost(lost, slices.DeleteFunc(slices.Clone(survivors), func(*node) bool { return c.drawBool(0.2) })...)
					}
					for _, leader := range s.g.listLeaders() {
						s.startAttempt(leader, s.g.newOperation())
					}
					c.runFor(c.drawDelay(2 * time.Second))
				}
				lost.cutPower()
				c.endFaults(lost)
				declareLost(lost, survivors...)
				s.g.checkAcceptsImport(convergenceTimeout)
			})
		})
	}
}

// I7: the image and a removed voter are a quorum of their outdated configuration. The new voter has rebooted too, so it sends only queries.
func TestOldImageLearnsOfALaterConfigurationFromAQuery(t *testing.T) {
	runScenario(t, 4, 3, func(t *testing.T, s *scenario) {
		restored, removed, added := s.node2, s.node3, s.nodes[3]
		image := s.copyDisk(restored)
		removed.cutPower()
		s.commitMembershipChange(s.node1, addLearner, added)
		s.commitMembershipChange(s.node1, promote, added)
		s.commitMembershipChange(s.node1, remove, removed)
		s.commitAppend(s.node1)
		s.waitUntilCaughtUp(stepTimeout, added)
		s.node1.cutPower()
		s.rebootNodes(removed, added)
		s.startFromCopy(restored, image)
		s.runFor(stepTimeout)
		declareLost(s.node1, restored, removed)
		s.requireNoLeader()
		declareLost(s.node1, added)
		s.commitAppend(s.waitForLeader(2*failoverTimeout, added))
	})
}
