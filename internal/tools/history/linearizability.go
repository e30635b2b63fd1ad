package history

// The sequential model of a group is three numbers. Record contents are not part
// of it: the other checkers compare them with the final log. The final log also
// resolves each append with an unknown outcome to one offset, or to none, which
// keeps the search close to linear.

import (
	"math"
	"slices"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/milvale/sidelog/api"
)

const linearizabilityTimeout = 2 * time.Minute

// groupState is the model's state. The workload creates its one cursor at offset 0.
type groupState struct{ firstOffset, nextOffset, cursorOffset uint64 }

// step is an operation together with what the final log says about its append.
type step struct {
	*Operation
	logOffset uint64
	isInLog   bool
}

var groupModel = porcupine.Model{
	Init: func() any { return groupState{} },
	Step: func(state, input, _ any) (bool, any) {
		next := state.(groupState)
		isLegal := input.(step).apply(&next)
		return isLegal, next
	},
}

// isInformative reports whether the operation may have changed or has observed the state.
func (s step) isInformative() bool {
	switch {
	case s.Kind == KindTail || s.Kind == KindPayloadRead:
		return false
	case s.Outcome == OutcomeOK:
		return true
	case s.Outcome == OutcomeUnknown:
		return s.Kind == KindSetCursor || s.Kind == KindTruncate || s.Kind == KindAppend && s.isInLog
	default:
		codes := []api.Code{api.Code_CODE_OFFSET_MISMATCH, api.Code_CODE_FORCE_REQUIRED, api.Code_CODE_TRUNCATED, api.Code_CODE_NOT_WRITTEN}
		return s.Kind != KindFollowerRead && slices.Contains(codes, s.Code)
	}
}

// apply reports whether the operation's result is legal in state, and updates state.
func (s step) apply(state *groupState) bool {
	hasSameRange := s.FirstOffset == state.firstOffset && s.NextOffset == state.nextOffset
	switch s.Kind {
	case KindAppend:
		return s.applyAppend(state)
	case KindSetCursor:
		isValid := s.Offset <= state.nextOffset
		if isValid {
			state.cursorOffset = max(state.cursorOffset, s.Offset)
		}
		return s.matchesOutcome(isValid)
	case KindTruncate:
		isValid := s.Offset <= state.cursorOffset
		if isValid {
			state.firstOffset = max(state.firstOffset, s.Offset)
		}
		return s.matchesOutcome(isValid)
	case KindLookupKey:
		isPresent := s.isInLog && s.logOffset < state.nextOffset
		return s.IsDuplicate == isPresent && (!isPresent || s.Offset == s.logOffset)
	case KindLeaderRead:
		return hasSameRange && s.matchesOutcome(state.firstOffset <= s.Offset && s.Offset <= state.nextOffset)
	case KindGetStatus:
		return hasSameRange && s.CursorOffset == state.cursorOffset
	default: // A follower may lag, but is never ahead of the committed state.
		return s.FirstOffset <= state.firstOffset && s.NextOffset <= state.nextOffset
	}
}

func (s step) matchesOutcome(isValid bool) bool {
	return s.Outcome == OutcomeUnknown || isValid == (s.Outcome == OutcomeOK)
}

func (s step) applyAppend(state *groupState) bool {
	isConditionMet := s.ExpectedOffset == nil || *s.ExpectedOffset == state.nextOffset
	if s.Outcome == OutcomeRefused {
		return !isConditionMet && s.NextOffset == state.nextOffset
	}
	offset := s.Offset
	if s.Outcome == OutcomeUnknown {
		offset = s.logOffset
	}
	if offset < state.nextOffset { // Only a call that repeats a key may find its records in the log.
		return s.IsDuplicate || s.Outcome == OutcomeUnknown
	}
	isLegal := offset == state.nextOffset && isConditionMet
	state.nextOffset += uint64(len(s.Sent))
	return isLegal
}

func (c *checker) checkLinearizability() {
	offsets := make(map[uint64]uint64) // The offset of each append's first record.
	for _, record := range slices.Backward(c.Log) {
		offsets[record.AppendID] = record.Offset
	}
	var operations []porcupine.Operation
	for index := range c.Operations {
		input := step{Operation: &c.Operations[index]}
		if input.logOffset, input.isInLog = offsets[input.AppendID]; !input.isInformative() {
			continue
		}
		operation := porcupine.Operation{Input: input, Call: int64(input.CallTime), Return: int64(input.ReturnTime)}
		if input.Outcome == OutcomeUnknown {
			operation.Return = math.MaxInt64
		}
		operations = append(operations, operation)
	}
	result := porcupine.CheckOperationsTimeout(groupModel, operations, linearizabilityTimeout)
	c.require(result != porcupine.Unknown, "linearizability", "no legal order of %d operations was found within %v", len(operations), linearizabilityTimeout)
	if result == porcupine.Illegal {
		c.require(false, "linearizability", "no legal order includes %v", findFirstIllegal(operations))
	}
}

// findFirstIllegal returns the earliest operation to return that the longest legal order lacks.
func findFirstIllegal(operations []porcupine.Operation) *Operation {
	_, info := porcupine.CheckOperationsVerbose(groupModel, operations, linearizabilityTimeout)
	var longest []int
	for _, order := range info.PartialLinearizations()[0] {
		if len(order) > len(longest) {
			longest = order
		}
	}
	isOrdered := make([]bool, len(operations))
	for _, index := range longest {
		isOrdered[index] = true
	}
	first := slices.Index(isOrdered, false)
	for index, operation := range operations {
		if !isOrdered[index] && operation.Return < operations[first].Return {
			first = index
		}
	}
	return operations[first].Input.(step).Operation
}
