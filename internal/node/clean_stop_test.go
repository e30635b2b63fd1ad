package node

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

// stopCluster has five nodes without zones, which all are peers of each other. Group g is on subject, holder and lagging.
type stopCluster struct {
	*testCluster
	g, wide                  testGroup
	holder, lagging, subject *testNode
	witnesses                []*testNode
}

func runStopCluster(t *testing.T, version uint32, test func(*testing.T, stopCluster), zones ...string) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := stopCluster{testCluster: newClusterOfSize(t, max(5, len(zones)))}
		for index, zone := range zones {
			c.nodes[index].options.Zone = zone
		}
		c.startNodes()
		c.joinNodesAtVersion(version)
		c.holder, c.lagging, c.subject, c.witnesses = c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3:]
		c.g, c.wide = c.createGroupOn(c.nodes[:3]), c.createGroupOn(c.nodes[:5])
		if len(c.nodes) > 5 {
			c.createGroupOn(append([]*testNode{c.subject}, c.nodes[len(c.nodes)-2:]...))
		}
		c.g.appendRecords([]byte("first"))
		time.Sleep(time.Second)
		test(t, c)
	})
}

// stopCleanly is a stop on SIGTERM under maintenance. It returns an image of the stopped disk.
func (n *testNode) stopCleanly() vfs.FS {
	n.SetMaintenance(true)
	return n.drainAndStop()
}

func (n *testNode) drainAndStop() vfs.FS {
	ctx, cancel := context.WithTimeout(n.cluster.t.Context(), time.Second)
	defer cancel()
	_ = n.Drain(ctx) // A group without a quorum keeps its leader.
	n.stop()
	return n.takeCrashImage(1)
}

// cutOff leaves the node a link only to reachable.
func (c stopCluster) cutOff(n *testNode, reachable ...*testNode) {
	for _, other := range c.listOthers(n) {
		if !slices.Contains(reachable, other) {
			c.network.Partition(n.options.Address, other.options.Address)
		}
	}
}

func (c stopCluster) requireAvailable(records ...[]byte) {
	c.g.appendRecords([]byte("last"))
	c.g.requireRecords(c.subject, 0, slices.Concat([][]byte{[]byte("first")}, records, [][]byte{[]byte("last")})...)
}

func TestRebootAfterACleanStopNeedsOnlyAMajority(t *testing.T) {
	for _, diesFirst := range []bool{false, true} {
		t.Run(fmt.Sprint("dies_first=", diesFirst), func(t *testing.T) {
			runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
				// The second round begins with the confirmations of an earlier reboot.
				for range 2 {
					if diesFirst {
						c.holder.stopOnCrashImage()
						time.Sleep(3 * time.Second)
					}
					if c.subject.stopCleanly(); !diesFirst {
						c.holder.stopOnCrashImage()
					}
					c.subject.startAfterReboot()
					c.g.getLeader()
					c.holder.start()
					time.Sleep(15 * time.Second)
				}
				c.requireAvailable()
			})
		})
	}
}

func TestWitnessThatWasUnreachableAtTheStopStillConfirms(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.cutOff(c.witnesses[0])
		time.Sleep(3 * time.Second)
		c.subject.stopCleanly()
		c.holder.stopOnCrashImage()
		c.network.Heal()
		c.subject.startAfterReboot()
		c.requireAvailable()
	})
}

func TestRestartBesideTwoDeadWitnessesNeedsOnlyAMajority(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.witnesses[0].stop()
		c.witnesses[1].stop()
		time.Sleep(3 * time.Second)
		c.subject.stopCleanly()
		c.lagging.stop()
		c.subject.start()
		c.requireAvailable()
	})
}

func TestPlainRestartWithoutAZoneNeedsOnlyAMajority(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.subject.drainAndStop()
		for _, n := range append([]*testNode{c.lagging}, c.witnesses...) {
			n.stop()
		}
		c.subject.start()
		c.requireAvailable()
	})
}

func TestNodeWithAZoneLeavesProofWithoutMaintenance(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.subject.drainAndStop()
		c.holder.stopOnCrashImage()
		c.subject.startAfterReboot()
		c.requireAvailable()
	}, "a", "b", "c", "d", "e")
}

// The second node has a majority of g with the first, which awaits a second witness.
func TestColdStartAfterACleanStopCompletesOneNodeAtATime(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.subject.stopCleanly()
		for _, n := range c.listOthers(c.subject) {
			n.stop()
		}
		for _, n := range append([]*testNode{c.subject}, c.listOthers(c.subject)...) {
			n.start()
			n.waitUntilCaughtUp(6 * time.Second)
		}
	})
}

func TestCleanStopCoversTheLastMoveOfAnIdleGroup(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.moveReplica(c.lagging, c.witnesses[0])
		c.subject.stopCleanly()
		c.holder.stopOnCrashImage()
		c.subject.startAfterReboot()
		c.requireAvailable()
	})
}

func (c stopCluster) moveReplica(source, receiver *testNode) {
	for _, change := range []*pb.MembershipChange{
		{Kind: pb.MembershipChange_KIND_ADD_LEARNER, StoreId: receiver.StoreID()}, {Kind: pb.MembershipChange_KIND_PROMOTE, StoreId: receiver.StoreID()},
		{Kind: pb.MembershipChange_KIND_REMOVE, StoreId: source.StoreID()},
	} {
		waitUntil(c.t, "the membership changes", func() bool {
			summary, err := c.holder.GetReplica(c.t.Context(), c.g.id)
			require.NoError(c.t, err)
			change.DescriptorIndex = summary.Group.Index
			_, err = c.holder.ChangeMembership(c.t.Context(), c.g.id, change)
			return err == nil
		})
	}
	time.Sleep(time.Second)
}

// I7: an earlier image may have joined the later configuration, whose voters need not be witnesses.
func TestCleanStopDoesNotCoverAGroupThatHasMovedSince(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.g.moveLeader(c.holder)
		c.subject.stopCleanly()
		c.moveReplica(c.lagging, c.witnesses[0])
		c.holder.stopOnCrashImage()
		c.subject.startAfterReboot()
		c.g.requireNoLeader(c.subject, c.witnesses[0])
	})
}

// I7: the store runs again after the image, acknowledges a record, and is then restored. Only holder has the record, and dies.
func TestImageOfACleanStopDoesNotVoteAfterALaterStart(t *testing.T) {
	for name, isWitnessRestored := range map[string]bool{"the witness refuses it": false, "the witness is an image too": true} {
		t.Run(name, func(t *testing.T) {
			runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
				witness := c.witnesses[0]
				image, witnessImage := c.subject.stopCleanly(), witness.takeCrashImage(1)
				c.cutOff(c.subject, c.holder, witness)
				c.cutOff(c.holder, c.subject)
				c.cutOff(witness, c.subject)
				c.subject.start()
				c.g.appendRecords([]byte("acknowledged"))
				c.holder.stop()
				c.subject.stop()
				if isWitnessRestored {
					witness.stop()
					witness.baseFS = witnessImage
					witness.start()
				}
				// The subject reaches every running node but the one that would end its store at once.
				c.network.Heal()
				if !isWitnessRestored {
					c.cutOff(witness)
				}
				c.subject.baseFS = image
				c.subject.startAfterReboot()
				c.g.requireNoLeader(c.lagging, c.subject)
			})
		})
	}
}

// I7: otherwise an image of the stop could be proved later, without the records of this start.
func TestStartAfterACleanStopWaitsUntilTwoWitnessesKnowOfIt(t *testing.T) {
	for name, endWait := range map[string]func(stopCluster){
		"a witness connects": func(c stopCluster) { c.network.Heal(); c.cutOff(c.lagging) },
		"a witness is lost": func(c stopCluster) {
			require.NoError(c.t, c.subject.OmitLostStores(c.t.Context(), []uint64{c.lagging.StoreID()}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runStopCluster(t, pb.ClusterVersion5, func(t *testing.T, c stopCluster) {
				c.subject.stopCleanly()
				c.cutOff(c.subject, c.holder)
				c.cutOff(c.holder, c.subject)
				c.subject.start()
				c.g.requireNoLeader(c.holder, c.subject)
				c.subject.stopCleanly()
				c.subject.start()
				c.g.requireNoLeader(c.holder, c.subject)
				require.Equal(t, []string{"node1", "node3", "node4"}, c.subject.GetStatus().AwaitedAddresses)
				require.Equal(t, api.UnconfirmedAfterCleanStop, c.subject.GetStatus().UnconfirmedCause)
				endWait(c)
				c.g.appendRecords([]byte("second"))

				c.subject.stopOnCrashImage()
				c.cutOff(c.subject, c.holder)
				c.subject.start()
				c.requireAvailable([]byte("second"))
			})
		})
	}
}

// I7: an image from before the stop has no witnesses to ask. If the leader alone gave it a bound, the image of the stop would be proved afterwards.
func TestRebootedVoterTakesNoBoundFromTheLeaderAlone(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(t *testing.T, c stopCluster) {
		c.subject.stopOnCrashImage()
		c.cutOff(c.subject, c.holder)
		c.subject.startAfterReboot()
		c.g.appendRecords([]byte("second"))
		time.Sleep(15 * time.Second)
		require.EqualValues(t, 2, c.subject.countUnconfirmed())
		c.network.Heal()
		c.requireAvailable([]byte("second"))
	})
}

// I7
func TestCleanStopProvesOnlyTheNextStart(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
		c.subject.stopCleanly()
		c.holder.stop()
		c.cutOff(c.subject)
		c.subject.start()
		c.subject.stopOnCrashImage()
		c.network.Heal()
		c.subject.startAfterReboot()
		c.g.requireNoLeader(c.lagging, c.subject)
	})
}

// I7
func TestCleanStopDoesNotCoverAReplicaThatWasInDoubt(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(t *testing.T, c stopCluster) {
		c.holder.stop()
		c.subject.stopOnCrashImage()
		c.subject.startAfterReboot()
		time.Sleep(15 * time.Second)
		c.subject.stopCleanly()
		c.subject.startAfterReboot()
		c.g.requireNoLeader(c.lagging, c.subject)
		require.True(t, c.subject.confirmation.cleanStop.IsProved())
	})
}

// I7: the nodes of a zone may be restored together.
func TestCleanStopCoversAGroupOnlyWithEnoughVotersInOtherZones(t *testing.T) {
	runStopCluster(t, pb.ClusterVersion5, func(t *testing.T, c stopCluster) {
		c.subject.stopCleanly()
		c.lagging.stopOnCrashImage()
		c.holder.stopOnCrashImage()
		c.subject.startAfterReboot()
		c.wide.appendRecords([]byte("first"))
		c.lagging.start()
		c.g.requireNoLeader(c.lagging, c.subject)
		require.True(t, c.subject.confirmation.cleanStop.IsProved())
	}, "b", "a", "a", "b", "c", "c")
}

func TestStopLeavesNoRecordBelowVersion5OrWithFewWitnesses(t *testing.T) {
	for name, test := range map[string]struct {
		version uint32
		zones   []string
	}{
		"version 4": {pb.ClusterVersion4, nil}, "one zone": {pb.ClusterVersion5, []string{"a", "a", "a", "a", "a"}},
		"one node would remain without a zone": {pb.ClusterVersion5, []string{"a", "a", "b", "a", "c"}},
	} {
		t.Run(name, func(t *testing.T) {
			runStopCluster(t, test.version, func(t *testing.T, c stopCluster) {
				c.subject.stopCleanly()
				c.subject.start()
				require.Nil(t, c.subject.confirmation.cleanStop)
			}, test.zones...)
		})
	}
}
