package models

// This is the model of journal/design/clean-stop.md. One store stops, crashes, starts, and is restored from images. Its peers are
// the other voters of one group, and further witnesses. Each of them may restart at any step, from an image that has seen no start.

import (
	"cmp"
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const (
	maxPeerCount  = 5
	maxStartCount = 4
	// maxImageCount allows for the four changes of the disk in each start.
	maxImageCount   = 4 * maxStartCount
	revocationCount = 2
)

// role is a set of isVoter and isWitness.
type role uint8

const (
	isVoter role = 1 << iota
	isWitness
	isBoth = isVoter | isWitness
)

// defect removes one rule of the protocol.
type defect string

const (
	noDefect             defect = ""
	proofLacksTwo        defect = "a proof may lack two witnesses"
	restartedConfirms    defect = "a witness that has restarted confirms"
	recordOutlastsStart  defect = "a record still proves a disk that has begun a later start"
	restartRevokesAtOne  defect = "a start on the same mount needs one witness"
	crashEndsRevocation  defect = "only the first start on the same mount must revoke"
	proofCoversDoubt     defect = "a proof covers a replica that was in doubt at the stop"
	proofCoversAnyVoters defect = "a proof covers a group with too few witnesses among its voters"
	leaderSuffices       defect = "an unproved start takes its bound from the leader alone"
)

type model struct {
	roles      []role
	startCount uint8
	defect     defect
}

var (
	threeVoters = []role{isBoth, isBoth, isWitness, isWitness}
	// fiveVoters has one other voter in the store's own zone.
	fiveVoters = []role{isVoter, isBoth, isBoth, isBoth, isWitness}
	// crowdedVoters has a group that no proof may cover.
	crowdedVoters = []role{isVoter, isBoth, isWitness, isWitness, isWitness}
)

// startSet has one bit for each start of the store. A stop is named by the bit of the start that it ends.
type startSet uint8

type disk struct {
	// starts holds the starts of this disk, and acknowledged those whose acknowledged records it has.
	starts, acknowledged startSet
	// record is the stop that the disk has recorded, or 0. mustRevoke lasts until a start is remounted.
	record     startSet
	mustRevoke bool
	// isInDoubt means that the replica has had no bound since a remounted start.
	isInDoubt bool
}

type peer struct {
	role role
	// lastStart is the one that the peer has stored in its last handshake.
	lastStart startSet
	// sameBootStops holds the stops that have recorded its present boot, and missedStops those that have recorded none.
	sameBootStops, missedStops startSet
	// hasMet and hasConfirmed concern the running start.
	hasMet, hasConfirmed bool
}

func (p peer) encode() int {
	code := int(p.role)<<24 | int(p.lastStart)<<16 | int(p.sameBootStops)<<8 | int(p.missedStops)
	for _, flag := range []bool{p.hasMet, p.hasConfirmed} {
		if code <<= 1; flag {
			code++
		}
	}
	return code
}

type state struct {
	disk disk
	// images holds every content that the disk has had.
	images [maxImageCount]disk
	// peers is sorted, because peers of one role are interchangeable.
	peers      [maxPeerCount]peer
	startCount uint8
	// isRemounted concerns the next start, and canProve the running one.
	isRunning, isRemounted, canProve bool
	// acknowledged holds every start that has acknowledged a record.
	acknowledged startSet
	// hasForgotten means that the store has voted without an acknowledged record.
	hasForgotten bool
}

func (s state) getCurrentStart() startSet { return 1 << (s.startCount - 1) }

func (s state) countPeers(required role, matches func(peer) bool) (count int) {
	for _, p := range s.peers {
		if p.role&required == required && (matches == nil || matches(p)) {
			count++
		}
	}
	return count
}

func (s state) stopProcess() state {
	s.isRunning, s.canProve = false, false
	for index := range s.peers {
		s.peers[index].hasMet, s.peers[index].hasConfirmed = false, false
	}
	return s
}

// meetPeer returns p after a handshake. A peer refuses a disk that lacks a start which it has seen, so it is restored first.
// Any other restart of a peer only takes confirmations away, which adds no way for the store to vote.
func (s state) meetPeer(p peer) peer {
	if p.lastStart&^s.disk.starts != 0 {
		p.sameBootStops = 0
	}
	p.lastStart = s.getCurrentStart()
	return p
}

type visitFunc func(action string, next state)

func (m model) visitStopped(s state, visit visitFunc) {
	next := s
	next.isRemounted = true
	visit("reboot", next)
	for _, image := range s.images {
		if next.disk = image; image != (disk{}) {
			visit("restore an image", next)
		}
	}
	next = s
	next.isRunning, next.isRemounted, next.startCount = true, false, s.startCount+1
	next.disk.starts |= next.getCurrentStart()
	isNextStart := s.disk.record != 0 && s.disk.starts < s.disk.record<<1
	if s.isRemounted {
		next.canProve = s.disk.record != 0 && (isNextStart || m.defect == recordOutlastsStart) &&
			(!s.disk.isInDoubt || m.defect == proofCoversDoubt || !isNextStart)
		next.disk.mustRevoke, next.disk.isInDoubt = false, true
	} else if m.defect == crashEndsRevocation && !isNextStart {
		next.disk.mustRevoke = false
	}
	visit("start", next)
}

func (m model) visitRunning(s state, visit visitFunc) {
	if s.startCount < m.startCount {
		visit("crash", s.stopProcess())
		m.visitCleanStops(s, false, visit)
		m.visitCleanStops(s, true, visit)
	}
	for index, p := range s.peers {
		if next := s; p.role != 0 && !p.hasMet {
			p = s.meetPeer(p)
			p.hasMet, p.hasConfirmed = true, s.canProve && (p.sameBootStops&s.disk.record != 0 || (m.defect == restartedConfirms && p.missedStops&s.disk.record == 0))
			next.peers[index] = p
			visit("meet a peer", next)
		}
	}
	voidCount := s.countPeers(isWitness, func(p peer) bool { return p.hasMet || p.missedStops&s.disk.record != 0 })
	if next := s; s.disk.mustRevoke && (voidCount >= revocationCount || (m.defect == restartRevokesAtOne && voidCount > 0)) {
		next.disk.record, next.disk.mustRevoke = 0, false
		visit("revoke the record", next)
	}
	voterCount, reportCount := s.countPeers(isVoter, nil)+1, s.countPeers(isVoter, func(p peer) bool { return p.hasMet })
	if s.disk.mustRevoke || reportCount == 0 {
		return
	}
	if !s.disk.isInDoubt {
		visit("vote on the same mount", s.acknowledgeRecord())
		return
	}
	isUnconfirmed, maxUnconfirmedCount := func(p peer) bool { return !p.hasConfirmed }, revocationCount-1
	if m.defect == proofLacksTwo {
		maxUnconfirmedCount++
	}
	isCovered := voterCount-1-s.countPeers(isBoth, nil) < (voterCount-1)/2 || m.defect == proofCoversAnyVoters
	if s.canProve && isCovered && s.countPeers(isWitness, isUnconfirmed) <= maxUnconfirmedCount {
		visit("vote by the proof", s.acknowledgeRecord())
	}
	// The first proof needs every other voter, and the second a quorum of them.
	if reportCount > voterCount/2 || m.defect == leaderSuffices {
		s.disk.acknowledged = s.acknowledged
		visit("catch up, and vote", s.acknowledgeRecord())
	}
}

// visitCleanStops visits the stops that reach every witness, or all but one, whose boot they may know from an earlier handshake.
func (m model) visitCleanStops(s state, knowsMissedBoot bool, visit visitFunc) {
	if s.disk.mustRevoke {
		return
	}
	for missedIndex := -1; missedIndex < maxPeerCount; missedIndex++ {
		next := s.stopProcess()
		next.disk.record, next.disk.mustRevoke = s.getCurrentStart(), true
		for index, p := range s.peers {
			switch {
			case p.role&isWitness == 0:
			case index != missedIndex:
				next.peers[index] = s.meetPeer(next.peers[index])
				fallthrough
			case knowsMissedBoot:
				next.peers[index].sameBootStops |= next.disk.record
			default:
				next.peers[index].missedStops |= next.disk.record
			}
		}
		visit("stop cleanly", next)
	}
}

func (s state) acknowledgeRecord() state {
	s.hasForgotten = s.disk.acknowledged != s.acknowledged
	s.acknowledged |= s.getCurrentStart()
	s.disk.acknowledged, s.disk.isInDoubt = s.acknowledged, false
	return s
}

// findTrace returns the shortest actions that end with a step for which isGoal holds, or "", and the number of states that it has seen.
func (m model) findTrace(isGoal func(action string, next state) bool) (trace string, stateCount int) {
	type step struct {
		state  state
		action string
		parent int
	}
	initial := state{disk: disk{starts: 1, acknowledged: 1}, isRunning: true, startCount: 1, acknowledged: 1}
	initial.images[0] = initial.disk
	for index, role := range m.roles {
		initial.peers[index] = peer{role: role}
	}
	steps, isSeen := []step{{state: initial}}, map[state]bool{initial: true}
	for index := 0; index < len(steps) && trace == ""; index++ {
		current := steps[index].state
		visit := func(action string, next state) {
			if next.startCount == m.startCount {
				next.images = [maxImageCount]disk{} // No restore follows the last start.
			} else if !slices.Contains(next.images[:], next.disk) {
				next.images[slices.Index(next.images[:], disk{})] = next.disk
			}
			slices.SortFunc(next.peers[:], func(a, b peer) int { return cmp.Compare(a.encode(), b.encode()) })
			if isGoal(action, next) {
				actions := []string{action}
				for earlier := index; earlier != 0; earlier = steps[earlier].parent {
					actions = append(actions, steps[earlier].action)
				}
				slices.Reverse(actions)
				trace = strings.Join(actions, "; ")
			} else if !isSeen[next] {
				isSeen[next], steps = true, append(steps, step{next, action, index})
			}
		}
		if current.isRunning {
			m.visitRunning(current, visit)
		} else {
			m.visitStopped(current, visit)
		}
	}
	return trace, len(steps)
}

func hasForgotten(_ string, next state) bool { return next.hasForgotten }

func TestCleanStopProofNeverLetsAnOldImageVote(t *testing.T) {
	for _, m := range []model{{threeVoters, 3, noDefect}, {fiveVoters, 3, noDefect}, {crowdedVoters, 3, noDefect}, {threeVoters[:3], 4, noDefect}} {
		trace, stateCount := m.findTrace(hasForgotten)
		require.Empty(t, trace, m)
		t.Log(m, stateCount, "states")
	}
}

func TestCleanStopProofNeedsNoAnswerFromOneVoter(t *testing.T) {
	for _, roles := range [][]role{threeVoters, fiveVoters} {
		trace, _ := model{roles, 2, noDefect}.findTrace(func(action string, next state) bool {
			return action == "vote by the proof" && next.countPeers(isBoth, func(p peer) bool { return p.missedStops != 0 && !p.hasMet }) == 1
		})
		require.NotEmpty(t, trace, roles)
	}
}

func TestCleanStopProofNeedsEachRule(t *testing.T) {
	for _, m := range []model{
		{threeVoters, 3, proofLacksTwo}, {threeVoters, 3, restartedConfirms}, {threeVoters, 3, recordOutlastsStart}, {threeVoters, 3, restartRevokesAtOne},
		{threeVoters, 3, leaderSuffices}, {fiveVoters, 3, leaderSuffices}, {crowdedVoters, 3, proofCoversAnyVoters},
		{threeVoters[:3], 4, crashEndsRevocation}, {threeVoters[:3], 4, proofCoversDoubt},
	} {
		trace, _ := m.findTrace(hasForgotten)
		assert.NotEmpty(t, trace, m)
		t.Logf("%s: %s", m.defect, trace)
	}
}

// A report shows a membership change only once it is applied, so the group may be one change ahead of the covered configuration.
// A start from an earlier image may have met any quorum of the other voters there, and any such quorum may have committed a further change.
func TestCoveredGroupKeepsItsWitnessesAfterOneMembershipChange(t *testing.T) {
	for voterCount := 3; voterCount <= 6; voterCount++ {
		// Each bit is one of the other voters, of which the lowest are no witnesses.
		covered := uint(1)<<(voterCount-1) - 1
		witnesses := covered &^ (1<<((voterCount-1)/2-1) - 1)
		configurations := []uint{covered}
		for changed := range voterCount {
			configurations = append(configurations, covered^1<<changed)
		}
		for _, others := range configurations {
			for quorum := range others + 1 {
				if quorum&^others == 0 && bits.OnesCount(quorum) > (bits.OnesCount(others)+1)/2 {
					require.GreaterOrEqual(t, bits.OnesCount(quorum&witnesses), revocationCount, fmt.Sprintf("%d voters, quorum %b of %b", voterCount, quorum, others))
				}
			}
		}
	}
}
