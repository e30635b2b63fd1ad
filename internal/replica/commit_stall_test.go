package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/milvale/sidelog/api"
	"github.com/milvale/sidelog/internal/pb"
)

func TestStalledLeaderFailsItsAppendsUntilAnEntryCommits(t *testing.T) {
	t.Parallel()
	for name, timeoutTicks := range map[string]int{"stalled stores": commitStallTicks, "busy stores": busyCommitStallTicks} {
		t.Run(name, func(t *testing.T) {
			const groupID, otherGroupID = benchmarkStoreCount, 2 * benchmarkStoreCount
			hosts := startBenchmarkHosts(t, otherGroupID)
			leader := &hosts[0]
			startAppend := func(groupID, producerID uint64, done func(*Append, *api.Error)) {
				batch := &pb.Batch{RecordCount: 1, Records: pb.AppendRecord(nil, nil, nil), ProducerId: producerID, Sequence: min(producerID, 1)}
				leader.set.Append(&Append{Target: Target{GroupID: groupID}, Batch: batch, Done: done})
			}
			var delayedWrites [benchmarkStoreCount][]benchmarkTask
			// The followers answer heartbeats, and complete no write of the group.
			runStalledTicks := func(tickCount int) {
				for range tickCount {
					if timeoutTicks == busyCommitStallTicks {
						startAppend(otherGroupID, 0, func(_ *Append, err *api.Error) { require.Nil(t, err) })
					}
					for turn := range 4 * benchmarkStoreCount {
						index := turn % benchmarkStoreCount
						h := &hosts[index]
						h.inbox = slices.DeleteFunc(h.inbox, func(task benchmarkTask) bool {
							isDelayed := h != leader && task.write != nil && task.write.Owner == h.set.replicas[groupID]
							if isDelayed {
								delayedWrites[index] = append(delayedWrites[index], task)
							}
							return isDelayed
						})
						h.runTurn()
					}
					runTicks(1, leader)
				}
			}
			completeWrites := func() {
				for index, tasks := range delayedWrites {
					for _, task := range tasks {
						hosts[index].set.CompleteWrite(task.write)
					}
					delayedWrites[index] = nil
				}
			}
			type answer struct {
				code        api.Code
				outcome     api.Outcome
				isDuplicate bool
			}
			var answers []answer
			recordAnswer := func(a *Append, err *api.Error) {
				answers = append(answers, answer{err.GetCode(), err.GetOutcome(), err == nil && a.Duplicate})
			}
			requireAnswers := func(expected ...answer) {
				t.Helper()
				require.Equal(t, expected, answers)
				answers = nil
			}

			const producerID = 2
			// Each commit restarts the timeout, although the next entry is already waiting.
			startAppend(groupID, 0, recordAnswer)
			for index := range uint64(producerID) {
				runStalledTicks(timeoutTicks - 5)
				requireAnswers()
				startAppend(groupID, index+1, recordAnswer)
				completeWrites()
				runStalledTicks(1)
				requireAnswers(answer{})
			}
			startAppend(groupID, producerID, recordAnswer)
			runStalledTicks(timeoutTicks + 2)
			requireAnswers(answer{code: api.Code_CODE_TIMEOUT, outcome: api.Outcome_OUTCOME_UNKNOWN}, answer{code: api.Code_CODE_TIMEOUT, outcome: api.Outcome_OUTCOME_REFUSED})
			require.Zero(t, leader.set.replicas[groupID].pendingBytes)

			startAppend(groupID, 0, recordAnswer)
			runStalledTicks(1)
			requireAnswers(answer{code: api.Code_CODE_UNAVAILABLE, outcome: api.Outcome_OUTCOME_REFUSED})

			completeWrites()
			runStalledTicks(1)
			startAppend(groupID, producerID, recordAnswer)
			runStalledTicks(1)
			startAppend(groupID, 0, recordAnswer)
			runTicks(1, leader, &hosts[1], &hosts[2])
			requireAnswers(answer{isDuplicate: true}, answer{})
		})
	}
}
