# One driver and one checker for the test harnesses

## Problem

The harnesses had grown apart. A search for repeated lines found almost nothing but import blocks, so the duplication was
in the logic: two history checkers (`history` for chaos, and one in `promises`) and a third set of rules for runs without a
final log, two implementations of restoring an old copy, and about 25 copies of the code that opens a client.

## The checker

The two checkers were separate on purpose, so that one mistake could not hide a bug from both. In practice each lacked
rules of the other: chaos did not check real-time order without Porcupine, and the promise check accepted a stale offset
for a repeated append.

a5f885c keeps one `Operation` and the union of the rules (185 fewer lines). The rules that need no search run on every
history. Porcupine, the comparison of replicas and the list of implausible errors need the workload of chaos. Every bad
history of both checkers is still rejected, except that three were restated:

| Bad history | Change |
|---|---|
| An import that overtakes an append with an unknown outcome | The guarantees allow that, and chaos pipelines only inline records. The case now reorders inline records. |
| A partial batch, made by shortening the final log | It now is a batch of which only the first record is in the log. |
| Bytes that no client generated | They fall under "only sent records", with the refused ones. |

On real processes, built with `-overlay`, one run each:

| Removed | Run | Violated |
|---|---|---|
| ReadIndex | `chaos --faults partition,pause` | linearizability; no stale response |
| The check of the writer epoch | `TestPromisesHoldUnderFaults` | fence |
| The check of `expected_offset` | The same | expected offset |

Three checkers stay separate. The ledger of `bench` must forget truncated records to bound its memory. The two simulations
check internal state after each step, and know which attempt the log holds.

## The driver and the faults

361ee09 moves what acts on a node into `devcluster` (wipe, the four ways to restore a copy, disk faults, the wait for an
exit), and what needs a `testing.T` into `devtest`. The schedules stay with their harnesses: one table for all would have
changed the durations, and so the runs, of every seed.

## Mutants in CI

The mutants took about 10 minutes one after another, several against three tests. With one test each and 8 at a time, 86
mutants take 146 s and 26 minutes of CPU time. The list no longer shows which mutants the random seeds catch too.

## Skipped tests

Eleven tests skipped themselves without a program, a privilege or enough memory, so a green run did not show that they had
run. They now fail if `CI` is set.
