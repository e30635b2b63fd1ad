package logstore

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type recordingListener struct{ calls [][]*Write }

func (l *recordingListener) HandleDurableWrites(writes []*Write) {
	l.calls = append(l.calls, slices.Clone(writes))
}

func TestListenerGetsItsWritesOfABatchInOneOrderedCall(t *testing.T) {
	first, second := &recordingListener{}, &recordingListener{}
	writes := []*Write{{groupID: 1, Listener: first}, {groupID: 2, Listener: second}, {groupID: 3}, {groupID: 4, Listener: first}, {groupID: 5, Listener: second}}
	var queues listenerQueues
	queues.notifyDurable(writes[:4])
	queues.notifyDurable(writes[4:])
	require.Equal(t, [][]*Write{{writes[0], writes[3]}}, first.calls)
	require.Equal(t, [][]*Write{{writes[1]}, {writes[4]}}, second.calls)
}
