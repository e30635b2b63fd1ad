package history

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/milvale/sidelog/api"
)

// CheckWithoutFinalLog is Check for a group that damage may have made unreadable for good (I13).
func (g *Group) CheckWithoutFinalLog() []error {
	return g.runCheckers([]checker{
		{"one log explains all answers", checkAgreement},
		{"the log never shrinks", checkGrowth},
		{"errors are plausible", checkErrorCodes},
	})
}

func checkAgreement(g *Group) error {
	mayBeApplied := make(map[Content]bool)
	for _, operation := range g.Operations {
		for _, content := range operation.Sent {
			mayBeApplied[content] = mayBeApplied[content] || operation.Outcome != OutcomeRefused
		}
	}
	contents, offsets := make(map[uint64]Content), make(map[Content]uint64)
	for _, operation := range g.Operations {
		if operation.Outcome != OutcomeOK {
			continue
		}
		answered := operation.Sent
		for _, record := range operation.Records {
			answered = append(answered, record.Content)
		}
		for index, content := range answered {
			offset := operation.Offset + uint64(index)
			if !mayBeApplied[content] {
				return fmt.Errorf("%s after %v returned %+v, which was refused or never sent", operation.Kind, operation.ReturnTime, content)
			}
			if other, isKnown := contents[offset]; isKnown && other != content {
				return fmt.Errorf("%s after %v has %+v at offset %d, and an earlier answer has %+v", operation.Kind, operation.ReturnTime, content, offset, other)
			}
			if other, isKnown := offsets[content]; isKnown && other != offset {
				return fmt.Errorf("append %d is at offsets %d and %d", content.AppendID, other, offset)
			}
			contents[offset], offsets[content] = content, offset
		}
	}
	return nil
}

// checkGrowth requires that a leader's answer covers every offset of the answers that preceded its call.
func checkGrowth(g *Group) error {
	operations := slices.SortedFunc(slices.Values(g.Operations), func(a, b Operation) int { return cmp.Compare(a.ReturnTime, b.ReturnTime) })
	// maxNextOffsets[i] covers operations[:i].
	maxNextOffsets := []uint64{0}
	for index, operation := range operations {
		maxNextOffsets = append(maxNextOffsets, max(maxNextOffsets[index], operation.NextOffset))
		isLeaderAnswer := operation.Kind == KindLeaderRead || operation.Kind == KindGetStatus || operation.Kind == KindAppend && !operation.IsDuplicate
		if !isLeaderAnswer || operation.Outcome != OutcomeOK && operation.Code != api.Code_CODE_NOT_WRITTEN {
			continue
		}
		earlierCount, _ := slices.BinarySearchFunc(operations[:index], operation.CallTime, func(o Operation, t time.Duration) int { return cmp.Compare(o.ReturnTime, t) })
		if expected := maxNextOffsets[earlierCount]; operation.NextOffset < expected {
			return fmt.Errorf("%s after %v has next offset %d, expected at least %d", operation.Kind, operation.ReturnTime, operation.NextOffset, expected)
		}
	}
	return nil
}
