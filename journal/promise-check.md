# The independent check of the promises

This entry was written afterwards, from the commits and the tests. The check's own run counts were not recorded.

## Problem

Every other fault test was written beside the code that it checks, and shares its author's reading of the promises.
The docs also promise more than the four storage guarantees: idempotency, order, fences, seals, retention and group
identity. Nothing listed those promises, or showed that each has a test.

## Decision

`docs/guarantees.md` lists each promise with its limit and its tests (1aa4a70). `TestGuaranteesCiteExistingTests` fails
if a cited test does not exist.

`internal/promises` (85478dd) records what HTTP and Go clients send and receive while real nodes are killed, paused,
cut from power, wiped, restored and filled. It compares that history and the files on disk with the list. It shares no
code with `sidelog chaos`, which costs a second workload and checker, so that one mistake cannot hide a bug from both.
`TestCheckerReportsEachViolation` gives the checker a bad history for each rule.

## Fixes

| Commit | Promise | Defect |
|---|---|---|
| 8949090 | Durability (I7) | A replica created on an unconfirmed copy of a directory skipped the confirmation, and a copy without replicas confirmed itself. With a member that had missed the creation, either elected a leader without the acknowledged records. |
| 96107a8 | A former policy truncates nothing | A new leader planned from a state without the last committed policy, and dropped records after a switch to keep-all. |
| 93bc46e | The same, for the cluster's default | A node that was down while the default was lifted applied the stored one after its restart. It now waits for the meta group. |
| 382b459 | `refused` means not applied | A deletion's outcome must stay `unknown` after an attempt without an answer, and did not. |
| ce02d4e | Bounded cost of a stalled follower (I8) | Each abandoned upload kept a connection, a staged file and its reservation until the stall ended. |
| 352ee33 | Tests are not loosened | The pacer's test had been given a longer run and a limit of 25 ms. The pacer meets the original 3 s and 20 ms. |

After the speed work, at 6fcb960, three seeds with a minute of faults each passed, with 156,000 successful calls.

## Gaps that a second list found

The promises were listed again from the docs and compared with what the two checkers record.
`TestLargeRecordsAndSkipsSurviveCrashes` closes three gaps. It is a separate test, so the first one keeps its workload.

| Gap | Evidence that the test covers it |
|---|---|
| No recorded payload exceeded 3 MiB, and files are freed in steps only above 4 MiB. | Polling `side/` during one default run showed 28 inodes under a second name and 36 files that shrank. |
| No client sent `Skip`. | Without the refusal of a log that holds records, it reports 219 violations. |
| `chaos` reports the time until a truncated file is gone, but fails only after a minute. | Removal takes 4.1 s beside a stalled upload. With a `spareTimeout` of 12 s the test fails. |

Shortening obsolete tables before their unlink (f9357f0) was reviewed by reading. Pebble removes a table only after the
MANIFEST edit is synced and no iterator or snapshot read holds its version. `failStopFS` refuses the removal after a
failed sync, before it reaches `mainStoreFS`. A table that a crash leaves short is in no version, so the next start
removes it unread. Nothing makes Pebble checkpoints, and a table with a second hard link is not shortened.

What could not be promised is stated as a limit in `docs/guarantees.md`.

## On 5b3fa9b

No violation and 0 bytes of drift, all with new seeds and on the first attempt.

| Check | Operations | Faults |
|---|---|---|
| `internal/promises`, seeds 92001 to 92006, 1 minute of faults each | 229,117 | 96 |
| Its large-record test, seeds 92011 to 92013 | 13,468 | 60 |
| 7 `chaos` runs, one of them for 6 minutes on a real disk | 1,012,349 | 409, with 583 crashes |
| 3 runs of `bench --fault power-loss` | 1.65 million records read back | 3 |
