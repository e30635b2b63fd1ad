package logstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListenerGetsItsWritesOfABatchInOneOrderedCall(t *testing.T) {
	var firstCalls, secondCalls [][]*Write
	first := NewListener(func(writes []*Write) { firstCalls = append(firstCalls, slices.Clone(writes)) })
	second := NewListener(func(writes []*Write) { secondCalls = append(secondCalls, slices.Clone(writes)) })
	writes := []*Write{{groupID: 1, Listener: first}, {groupID: 2, Listener: second}, {groupID: 3}, {groupID: 4, Listener: first}, {groupID: 5, Listener: second}}
	notifyDurable(writes[:4])
	notifyDurable(writes[4:])
	require.Equal(t, [][]*Write{{writes[0], writes[3]}}, firstCalls)
	require.Equal(t, [][]*Write{{writes[1]}, {writes[4]}}, secondCalls)
}
