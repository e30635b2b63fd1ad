# One definition of a healthy replica

## Problem

Three answers used three definitions. `status` counted live nodes. `safe-to-stop` and the page used the leader's
`isCaughtUp`, which allowed 256 missing entries. `verify` compared only the entries that all members had. So a replica that
lacked an acknowledged 48 MiB file passed `status` and `verify` (F1), and one that was a few entries behind the truncation
point passed `safe-to-stop` (F2). The result of `verify` was a variable of the node that was asked (F3).

## What "keeps up" means

| Option | Result |
|---|---|
| Missing entries or bytes | No threshold works. A healthy follower of a hot group lacks hundreds; a stuck follower of an idle group lacks one. |
| "Is blocked", "is behind the base" | Both are normal for a moment under imports with truncation. Rejected by reasoning, not measured. |
| Time: the leader notes its last index, and the follower must reach it within 5 s | Chosen. It is independent of load and of the cause. |

The measurement runs in the leader's tick, so appends pay nothing. It uses the last index, not the commit index: two stuck
followers stop the commit index and would look current. A follower that was unreachable, or is blocked on a full disk, is
unhealthy at once and until it completes a measurement. Without that, a node that was down for an hour would be healthy
again after its first missing entry.

`safe-to-stop` and `verify` must not inherit the 5 s blind spot. They ask the nodes directly, and also require each voter
to apply what was committed when the call began, within the same 5 s. That needs no new field, so it is exact with nodes of
the first release too.

## Reports

- A node scans its replicas only when its status changed. Verdicts change only in ticks and increment
  `health_change_count`, which triggers the scan. Computing them in the scan instead would let a scan see a transient
  state that no counter announces the end of.
- The controller takes verdicts from reports only. An action result can carry a transient state, or arrive after a newer
  report, and an incremental report would never correct it.
- A new leader knows nothing for one tick. The controller keeps the previous leader's verdict meanwhile, and counts a group
  as led for 3 s after a step-down. Otherwise each balancing transfer shows as an outage.
- A new controller has no previous verdict. The first version showed the meta group as "has not answered the new leader"
  for a second after `init`. The status now waits for those answers, for at most 2 s, and nodes send a session's second
  report after 150 ms.
- A leader of the first release sends `lagging_store_ids` only together with other changes, so the list is stale. The
  controller ignores it; such a leader's groups are judged by reachability, existence and damage alone.
- Metrics get the cluster's counts with the report's response. 300 scrapes that each call `GetClusterStatus` would each
  visit every group under the controller's lock.

The meta group has its own line instead of joining the counts, because `group_count` excludes it and scripts compare them.

## Verification results

The catalog keeps one entry per failed group (about 10 bytes) and the text of ten. A run clears an entry only if it began
after that entry was recorded and checked the group. A list of failed prefixes would be smaller, but could not be cleared
group by group. Before cluster version 2 the record stays in the controller and is saved when the version activates.

## Measurements

On a shared 32-core machine with a load average of 26 to 58, `status` was polled during `sidelog bench --addr` on 3 nodes.

| Load | Samples with an unhealthy user group | `safe-to-stop` |
|---|---|---|
| 2,000 groups, 20,000 writes/s, 484 MiB/s, 61 imports in flight | 0 of 45 | 4 of 4 safe, 47 to 289 ms |
| 20,000 groups, 20,000 writes/s, 190 MiB/s, 200 in flight (p50 12.7 s) | 0 of 59 | 5 of 5 safe, 388 to 832 ms |

`BenchmarkController`, one idle second, one run each: 3.3 to 5.0 ms at 300 nodes and 20,000 groups, 19 to 41 ms at 1,000
nodes and 200,000 groups. The difference is the count every 5 s and the larger report responses.

## Tests

| Case | Test | On 99022a9 |
|---|---|---|
| F1 | `sidelog.TestReplicaThatLacksAcknowledgedFilesIsUnhealthy` | `verify` exits 0 |
| F2 | `simulation.TestFollowerBehindTruncationPointIsNotCaughtUp`, `simulation.TestFollowerOneEntryBehindForGoodIsUnhealthy`, `health.TestInventoryVerdicts` | The first two, ported: the transfer is accepted; no store is lagging |
| F3 | `sidelog.TestFailedVerificationStaysVisibleUntilItsGroupPasses`, `control.TestVerificationFailuresOutliveUnrelatedRuns` | `verify --prefix nosuch` exits 0 |
| Siblings | `control.TestStatusFollowsWhatLeadersObserve`, `control.TestHealthyVoterStaysWhileAnotherLags`, the `lag` fault of `chaos` | They need the new fields |

## A leader that cannot store payloads

The independent check found that a leader whose `side/` stalled or failed looked healthy: a follower shows that fault by
lagging, but a leader proposes nothing. A store now reports a staged-file operation that runs for over 2 s, and a failure
that a probe of one block confirms, so a single EIO moves no leadership
(`TestLeaderThatCannotStorePayloadsIsReportedAndHandsOver`). The first version reused the WAL's `Stalled` bit; uploads were
then not offered to such followers, and the client got "stalled disk" instead of the I/O error.
