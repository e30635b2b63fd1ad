package history

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCheckWithoutFinalLogRejectsEachWrongAnswer(t *testing.T) {
	require.Empty(t, newValidGroup().CheckWithoutFinalLog())
	for message, change := range map[string]func(operations []Operation){
		"refused or never sent":  func(o []Operation) { o[followerRead].Records[0].Digest++ },
		"which was refused":      func(o []Operation) { o[unknownPresentAppend].Outcome = OutcomeRefused },
		"an earlier answer has":  func(o []Operation) { o[leaderRead].Records[1].Content = o[unknownAbsentAppend].Sent[0] },
		"is at offsets 2 and 4":  func(o []Operation) { o[duplicateAppend].Offset = 4 },
		"3, expected at least 4": func(o []Operation) { o[statusRead].NextOffset = 3 },
	} {
		g := newValidGroup()
		change(g.Operations)
		require.ErrorContains(t, errors.Join(g.CheckWithoutFinalLog()...), message)
	}
}
