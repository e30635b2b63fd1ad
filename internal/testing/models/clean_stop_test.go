package models

// This is the model of journal/design/clean-stop.md, which is not built. One store stops, starts, and is restored from images.
// It shares a group with two other voters, and has three witnesses that keep its token in memory.

import (
	"fmt"
	"math/bits"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	witnessCount  = 3
	witnessQuorum = 2
	voterCount    = 2
	maxStartCount = 3
	// maxImageCount allows for the three changes of the disk in each start.
	maxImageCount = 3 * maxStartCount
)

// defect removes one rule of the protocol.
type defect string

const (
	noDefect             defect = ""
	tokenIsReusable      defect = "a witness keeps the token that it confirms"
	oneWitnessSuffices   defect = "one witness proves a start"
	restartKeepsToken    defect = "a start on the same mount revokes nothing"
	tokenPrecedesDeposit defect = "the disk has the token before the witnesses"
	tokenOutlastsStart   defect = "a token still proves a disk that has begun a later start"
	proofAsksNoVoter     defect = "a proved start asks no voter"
	fallbackAsksOneVoter defect = "an unproved start takes its bound from the leader alone"
)

// startSet has one bit for each start of the store. A token is the bit of the start that it ends.
type startSet uint8

type disk struct {
	// starts holds the starts of this disk, and acknowledged those whose acknowledged records it has.
	starts, acknowledged startSet
	token                startSet
}

type phase uint8

const (
	running phase = iota
	stopping
	down
	starting
)

type state struct {
	disk disk
	// images holds every content that the disk has had.
	images [maxImageCount]disk
	phase  phase
	// isRemounted stays set until a start has completed.
	isRemounted bool
	startCount  uint8
	// answered and confirming are sets of witnesses, for the running stop or start.
	answered, confirming uint8
	// heldTokens is each witness's memory, and pendingDeposits the tokens on their way to it.
	heldTokens, pendingDeposits [witnessCount]startSet
	// seenStarts is what each voter has durably seen in handshakes.
	seenStarts [voterCount]startSet
	// acknowledged holds every start that has acknowledged a record.
	acknowledged startSet
	// hasForgotten means that the store has voted without an acknowledged record.
	hasForgotten bool
}

func (s state) getCurrentStart() startSet { return 1 << (s.startCount - 1) }

// visitFunc takes an action, the number that completes its description, and the resulting state.
type visitFunc func(action string, number int, next state)

func (s state) visitFaults(visit visitFunc) {
	if s.phase != down {
		next := s
		next.phase, next.answered, next.confirming = down, 0, 0
		visit("crash of start", int(s.startCount), next)
	} else {
		next := s
		next.isRemounted = true
		visit("reboot after start", int(s.startCount), next)
	}
	for index, image := range s.images {
		if next := s; image != (disk{}) && s.phase == down {
			next.disk, next.isRemounted = image, true
			visit("restore image", index, next)
		}
	}
	for witness := range witnessCount {
		next := s
		next.heldTokens[witness] = 0
		visit("restart witness", witness, next)
	}
}

func (s state) visitStop(d defect, visit visitFunc) {
	token := s.getCurrentStart()
	if next := s; s.phase == running {
		next.phase = stopping
		for witness := range witnessCount {
			next.pendingDeposits[witness] |= token
		}
		if d == tokenPrecedesDeposit {
			next.disk.token = token
		}
		visit("send the token of start", int(s.startCount), next)
	}
	for witness := range witnessCount {
		for pending := s.pendingDeposits[witness]; pending != 0; pending &= pending - 1 {
			next, deposit := s, pending&-pending
			next.pendingDeposits[witness], next.heldTokens[witness] = s.pendingDeposits[witness]&^deposit, deposit
			if s.phase == stopping && deposit == token {
				next.answered |= 1 << witness
			}
			visit("token reaches witness", witness, next)
		}
	}
	if next := s; s.phase == stopping && bits.OnesCount8(s.answered) == witnessCount {
		next.phase, next.answered, next.disk.token = down, 0, token
		visit("store the token, and end start", int(s.startCount), next)
	}
}

func (s state) visitStart(d defect, visit visitFunc) {
	if next := s; s.phase == down && s.startCount < maxStartCount {
		next.phase, next.startCount = starting, s.startCount+1
		next.disk.starts |= next.getCurrentStart()
		visit("begin start", int(next.startCount), next)
	}
	if s.phase != starting {
		return
	}
	for witness := range witnessCount {
		if next := s; s.disk.token != 0 && s.answered&(1<<witness) == 0 {
			if next.answered |= 1 << witness; s.heldTokens[witness] == s.disk.token {
				if next.confirming |= 1 << witness; d != tokenIsReusable {
					next.heldTokens[witness] = 0
				}
			}
			visit("ask witness", witness, next)
		}
	}
	reportCount := 0
	for voter, seen := range s.seenStarts {
		// A voter that has seen a start which the disk lacks exposes the image, and gives no report.
		if next := s; seen&s.getCurrentStart() != 0 {
			reportCount++
		} else if seen&^s.disk.starts == 0 {
			next.seenStarts[voter] |= s.getCurrentStart()
			visit("meet voter", voter, next)
		}
	}
	confirmingCount := bits.OnesCount8(s.confirming)
	isProved := confirmingCount >= witnessQuorum || (d == oneWitnessSuffices && confirmingCount > 0)
	isRevoked := s.disk.token == 0 || bits.OnesCount8(s.answered) >= witnessQuorum || d == restartKeepsToken
	// The token's start must be the disk's last one before this.
	isProved = isProved && (s.disk.starts&^s.getCurrentStart() < s.disk.token<<1 || d == tokenOutlastsStart)
	if isProved && (reportCount > 0 || d == proofAsksNoVoter) {
		visit("vote by the proof in start", int(s.startCount), s.completeStart())
	}
	if !s.isRemounted && isRevoked {
		visit("vote on the same mount in start", int(s.startCount), s.completeStart())
	}
	if reportCount == voterCount || (d == fallbackAsksOneVoter && reportCount > 0) {
		s.disk.acknowledged = s.acknowledged
		visit("catch up, and vote in start", int(s.startCount), s.completeStart())
	}
}

// completeStart votes, and acknowledges a record.
func (s state) completeStart() state {
	s.hasForgotten = s.disk.acknowledged != s.acknowledged
	s.acknowledged |= s.getCurrentStart()
	s.disk.acknowledged, s.disk.token = s.acknowledged, 0
	s.phase, s.isRemounted, s.answered, s.confirming = running, false, 0, 0
	return s
}

// findTrace returns the shortest actions that end with a step for which isGoal holds, or "", and the number of states that it has seen.
func findTrace(d defect, isGoal func(action string, previous, next state) bool) (trace string, stateCount int) {
	type step struct {
		state          state
		action         string
		number, parent int
	}
	initial := state{disk: disk{starts: 1, acknowledged: 1}, startCount: 1, acknowledged: 1}
	initial.images[0] = initial.disk
	steps, isSeen := []step{{state: initial}}, map[state]bool{initial: true}
	for index := 0; index < len(steps) && trace == ""; index++ {
		current := steps[index].state
		visit := func(action string, number int, next state) {
			if !slices.Contains(next.images[:], next.disk) {
				next.images[slices.Index(next.images[:], disk{})] = next.disk
			}
			if isGoal(action, current, next) {
				actions := []string{fmt.Sprint(action, " ", number)}
				for earlier := index; earlier != 0; earlier = steps[earlier].parent {
					actions = append(actions, fmt.Sprint(steps[earlier].action, " ", steps[earlier].number))
				}
				slices.Reverse(actions)
				trace = strings.Join(actions, "; ")
			} else if !isSeen[next] {
				isSeen[next], steps = true, append(steps, step{next, action, number, index})
			}
		}
		current.visitFaults(visit)
		current.visitStop(d, visit)
		current.visitStart(d, visit)
	}
	return trace, len(steps)
}

func hasForgotten(_ string, _, next state) bool { return next.hasForgotten }

func TestCleanStopProofNeverLetsAnOldImageVote(t *testing.T) {
	trace, stateCount := findTrace(noDefect, hasForgotten)
	require.Empty(t, trace)
	t.Log(stateCount, "states")
}

func TestCleanStopProofNeedsOnlyOneVoterAndTwoWitnesses(t *testing.T) {
	trace, _ := findTrace(noDefect, func(action string, previous, _ state) bool {
		return strings.HasPrefix(action, "vote by the proof") && previous.isRemounted && previous.seenStarts[1] == 0 && previous.answered == 0b011
	})
	require.NotEmpty(t, trace)
}

func TestCleanStopProofNeedsEachRule(t *testing.T) {
	for _, d := range []defect{tokenIsReusable, oneWitnessSuffices, restartKeepsToken, tokenPrecedesDeposit, tokenOutlastsStart, proofAsksNoVoter, fallbackAsksOneVoter} {
		trace, _ := findTrace(d, hasForgotten)
		require.NotEmpty(t, trace, d)
		t.Logf("%s: %s", d, trace)
	}
}
