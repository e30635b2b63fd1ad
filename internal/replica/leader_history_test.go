package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLeaderHistoryIsBoundedAndOrdered(t *testing.T) {
	state := &groupState{}
	for ; state.NextOffset < maxLeaderTokenCount+2; state.NextOffset++ {
		applyLeaderToken(state, uint32(state.NextOffset)+100)
	}
	shared := state.LeaderHistory
	require.Len(t, shared.Tokens, maxLeaderTokenCount)

	state.NextOffset = 4 // The result of a recovery with before_offset 4.
	applyLeaderToken(state, 7)
	require.Equal(t, []uint64{2, 3, 4}, state.LeaderHistory.FirstOffsets)
	require.Equal(t, []uint32{102, 103, 7}, state.LeaderHistory.Tokens)
	require.EqualValues(t, 104, shared.Tokens[2])
}
