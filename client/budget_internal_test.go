package client

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestBackloggedCallbacksRunOnceOnBoundedGoroutines(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const messageCount = 2 * backlogCallCount / minDispatchedCount
		budget, group := newBudget(DefaultMaxBufferedBytes), &usage{}
		for range messageCount * minDispatchedCount {
			require.True(t, budget.acquire(t.Context(), nil, group, 1))
		}
		var callCounts [messageCount]atomic.Int64
		var startedCount atomic.Int64
		unblocked := make(chan struct{})
		go func() {
			var due completions
			for index := range messageCount {
				for range minDispatchedCount {
					due = append(due, completion{costBytes: 1, usage: group, done: func(AppendResult, error) {
						startedCount.Add(1)
						<-unblocked
						callCounts[index].Add(1)
					}})
				}
				due.dispatch(budget)
			}
		}()
		synctest.Wait()
		require.EqualValues(t, maxRunnerCount+1, startedCount.Load(), "the runners and the dispatching goroutine")
		close(unblocked)
		budget.waitUntilEmpty()
		for index := range callCounts {
			require.EqualValues(t, minDispatchedCount, callCounts[index].Load())
		}
		require.Zero(t, budget.usedBytes.Load())
	})
}
