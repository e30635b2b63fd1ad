package node

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

var restoreSeedCount = flag.Uint64("restore-seeds", 4, "the number of seeds of TestRandomRestoresOfOneVoterLoseNoRecord")

// restoreRun restarts, reboots and restores the subject behind random partitions, while its group moves and takes appends.
type restoreRun struct {
	stopCluster
	random *rand.Rand
	// Each element of images holds the disks of the subject and of the outsiders at one stop of the subject.
	images []map[*testNode]vfs.FS
	// outsiders have never been members of the group, so that their images lack no record of it.
	outsiders     []*testNode
	nextOffset    uint64
	movesReplicas bool
}

// I7: unlike the model of clean stops, this has real stores and membership changes.
func TestRandomRestoresOfOneVoterLoseNoRecord(t *testing.T) {
	t.Parallel()
	for seed := range *restoreSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runStopCluster(t, pb.ClusterVersion5, func(_ *testing.T, c stopCluster) {
				r := &restoreRun{stopCluster: c, random: rand.New(rand.NewPCG(seed, 0)), outsiders: slices.Clone(c.witnesses), nextOffset: 1, movesReplicas: seed%2 == 1}
				for range r.random.IntN(3) {
					r.restartSubject()
					r.runPhase(func(_, _ *testNode) bool { return false })
				}
				// Only holder gets the records of these starts, and is cut off before the last restore.
				holder := r.chooseOtherMember()
				for range 1 + r.random.IntN(2) {
					r.restartSubject()
					r.runPhase(func(a, b *testNode) bool {
						hasHolder, hasSubject := a == holder || b == holder, a == r.subject || b == r.subject
						return (hasHolder && !hasSubject) || (hasSubject && !hasHolder && r.random.IntN(4) > 0)
					})
				}
				r.stopSubject()
				r.restoreRandomImage()
				r.runPhase(func(a, b *testNode) bool { return a == holder || b == holder })
			})
		})
	}
}

func (r *restoreRun) stopSubject() {
	if r.random.IntN(5) == 0 {
		r.subject.stopOnCrashImage()
	} else {
		r.subject.stopCleanly()
	}
	image := map[*testNode]vfs.FS{}
	for _, n := range append(slices.Clone(r.outsiders), r.subject) {
		image[n] = n.takeCrashImage(1)
	}
	r.images = append(r.images, image)
	r.cutOff(r.subject)
}

func (r *restoreRun) restartSubject() {
	switch r.stopSubject(); r.random.IntN(6) {
	case 0:
		r.restoreRandomImage()
	case 1, 2:
		r.subject.startAfterReboot()
	default:
		r.subject.start()
	}
}

// restoreRandomImage prefers the image before the subject's last start.
func (r *restoreRun) restoreRandomImage() {
	image := r.images[max(0, len(r.images)-2-max(0, r.random.IntN(5)-2))]
	r.restoreImage(r.subject, image)
	for _, n := range r.outsiders {
		if r.random.IntN(4) == 0 {
			r.cutOff(n)
			n.stop()
			r.restoreImage(n, image)
		}
	}
}

func (r *restoreRun) chooseOtherMember() *testNode {
	members := slices.DeleteFunc(r.listOthers(r.subject), func(n *testNode) bool { return slices.Contains(r.outsiders, n) })
	return members[r.random.IntN(len(members))]
}

func (r *restoreRun) restoreImage(n *testNode, image map[*testNode]vfs.FS) {
	n.baseFS = vfs.NewMem()
	_, err := vfs.Clone(image[n], n.baseFS, "/", "/", vfs.CloneSync)
	require.NoError(r.t, err)
	n.startAfterReboot()
}

// runPhase cuts the links of isCut, and each link on which a handshake would expose an image and so end its store.
func (r *restoreRun) runPhase(isCut func(a, b *testNode) bool) {
	isExposed := func(n, peer *testNode) bool {
		return !n.store.HasReached(peer.store.GetLastSeenPeerPosition(n.StoreID()))
	}
	r.network.Heal()
	for index, a := range r.nodes {
		for _, b := range r.nodes[:index] {
			if isExposed(a, b) || isExposed(b, a) || isCut(a, b) {
				r.network.Partition(a.options.Address, b.options.Address)
			}
		}
	}
	time.Sleep(8 * time.Second)
	for _, n := range r.nodes {
		r.tryWrites(n)
	}
}

// tryWrites appends a record if n leads, and then tries some steps of a move if r.movesReplicas.
func (r *restoreRun) tryWrites(n *testNode) {
	ctx, cancel := context.WithTimeout(r.t.Context(), 3*time.Second)
	defer cancel()
	response, err := n.AppendFrom(ctx, &api.UploadHeader{GroupId: r.g.id, SizeBytes: new(uint64(0))}, bytes.NewReader(nil))
	if err != nil {
		return
	}
	require.GreaterOrEqual(r.t, response.Offset, r.nextOffset, "%s has used an acknowledged offset again", n.options.Address)
	r.nextOffset = response.Offset + 1
	for step := 0; r.movesReplicas && step < 6; step++ {
		summary, err := n.GetReplica(r.t.Context(), r.g.id)
		require.NoError(r.t, err)
		other := r.listOthers(r.subject)[r.random.IntN(len(r.nodes)-1)]
		r.outsiders = slices.DeleteFunc(r.outsiders, func(outsider *testNode) bool { return outsider == other })
		change := &pb.MembershipChange{Kind: pb.MembershipChange_KIND_REMOVE, StoreId: other.StoreID(), DescriptorIndex: summary.Group.Index}
		if member := summary.Group.FindStore(other.StoreID()); member == nil {
			change.Kind = pb.MembershipChange_KIND_ADD_LEARNER
		} else if member.Learner {
			change.Kind = pb.MembershipChange_KIND_PROMOTE
		}
		_, _ = n.ChangeMembership(ctx, r.g.id, change)
		time.Sleep(300 * time.Millisecond)
	}
}
