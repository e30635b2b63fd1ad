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

## The areas of issue 10

The list was made again from the brief, `interface.md`, the issue and `docs/`, by a model that wrote no product code. The
implementation was read only to classify a violation. Each rule has a bad history in a `TestCheckerReportsEach*` test.

| Test | Faults | Promises |
|---|---|---|
| `TestRetentionAndKeysSurviveWrongClocks` | One clock 1 minute to 19 years off, beside a kill or pause; outages longer than the retention; power loss of all; a default retention lifted during a pause | No record goes before `max_age`, and all go in the end. Times are never early, and right while all voters run. `status` names the skewed node only. `drop_oldest` drops nothing that fits. An acknowledged snapshot stays. Every node, as the only undrained one, leads and knows every key. |
| `TestImportsSurviveKillsRestoresAndRecovery` | Crashes; killed and concurrent commands; truncation; loss of two nodes of three, and their return | Files and lines are saved once and in order, with their job ID, or the command names a cause. Printed offsets are true. Changed input fails. No backup harms a generation. Restored and recovered groups equal the original, times included, and reruns complete them exactly. Returning nodes lose no write. |
| `TestPromisesHoldWhenAddressesAndDirectoriesChange` | A foreign leader at a killed node's address; restores over a directory, with new and with the same inodes; removal of a running node's directory | All rules of the append path. The foreign groups stay empty. The old copy is exposed. The node without a directory exits. |
| `TestReportedHealthIsTrue` | Kill, pause, full and stalled disk, drain, rolling restart; zones of 2, 2 and 1 | `status`, the metric, `verify` and `safe-to-stop` report a voter that lacks an acknowledged record. No group leaves a zone. A drained node leads nothing. |
| `TestRolesAndRevocationsHoldUnderFaults` | Kill, pause; revocation before a restart of all, and while a node is down | Each role can do exactly its rows of the table, over HTTP and gRPC. A revoked certificate does nothing. Cursor deletions are audited with their caller. |

With the binary of 99022a9 the health test reports "under-replicated", "verify" and "exact size", and the directory test
never gets past its first restore, because the old copy is not exposed.

### Findings

| Finding | Verdict |
|---|---|
| A leader whose `side/` syncs stall, while its WAL works, keeps leading. A 256 KiB append hung for 150 s, while `status`, `verify` and `safe-to-stop` reported full health. With EIO from creation its imports fail instead. On a follower both are reported. | Product (I12); fixed: such a leader is reported and hands over. |
| After `recover group`, `OpenGroup` of a long-lived client returned the former ID (seed 8200). By reading: its lookup reached only a lost node, and it fell back to its cache. | Product; fixed: the lookup also asks suspected nodes. |
| With one `--job-id`, `h1/p` and then `h2/p` with equal bytes gave one record and exit 0. So did a link that was pointed at A, B and A again. Found by hand. | Product; 8b0dcb0. |
| A follower's status named a snapshot whose records it had dropped (first offset 3120, snapshot at 3063). 3 times in 6 runs. | Product, transient; fixed. |
| For 2 s after the start of a cluster, one clock that is ahead stamps future times although all voters run. | The docs lacked this window. It errs on the side of keeping. |
| A small asynchronous append entered before the preceding 256 KiB one, twice in 4 runs. | The check. `guarantees.md` allows it after an unknown outcome, and the rule lacked that limit. The exemption is exactly that sentence. |
| A follower's log under `drop_oldest` was shorter than the limit. | The check. After a Raft snapshot it lacks the records that caused the drop. The rule applies to linearizable reads. |

Not recorded: lifetimes of 7 and 30 days and the limit of 250,000 keys, partitions, upgrades, volume images, `--dead-after`,
decommissioning, the status page, alerts, CA replacement, partial generations, and `recover group --before-offset`.

### The round's last check

Seeds 9500 and 9501 with 40 s of faults failed at d9b696f: record times up to 12 ms early (see `agreed-time.md`). At 5fa82b3 the same
seeds passed, with 530,818 calls under 160 faults.

While the machine's load average was 150, `server.TestSubscribeFollowsManyGroups` once waited for a record without end under the race
detector. The test ignored error events, and its wait for 300 replicas also counted the meta group, so it could subscribe to a group
whose replica did not exist yet. Both are fixed. That this was the cause is not shown: 282 runs with pauses or starved CPUs passed.

New seeds 9600 and 9601 at bb83d13 had no violation in 726,441 calls, but seed 9600 of the address test stopped in its own setup. Two
takeovers followed each other, and `node undrain` named the second cluster's node 2.3 s after its return to its own address. A new meta
leader accepts a changed address only after the former one has been silent for the liveness timeout, so the command was refused with
`not_found`. The test now requires that the node becomes live at that address before it goes on.

## Damage, unknown fields and full disks (issue 16)

The package damaged no running node, sent no unknown field, and gave full disks their space back by itself, so it checked
none of I13 to I15. The new tests find a record's copies by its bytes, so they share neither the segment parser nor `diskdamage`.
`TestPromisesHoldWithDamagedRecords` was added beside them separately, and does use the injector of `chaos`.

| Test | Faults | Promises |
|---|---|---|
| `TestRecordsWithAnIntactCopySurviveDamage` | Flips and bad blocks in all but one copy, on running nodes; then a power loss of all, or a rebuild. Damage to every copy, then truncation. | A record with an intact copy is readable by Go and HTTP. One without fails with `damaged`, and only it. `verify` reports it. Repair completes. No store is lost. |
| `TestDamageToAnyFileGivesNoWrongAnswer` | A flip or bad block in each of 8 kinds of file on every node; even seeds during a rebuild; then a restart | The rules of the append path, without a final log, since groups may stay down |
| `TestUnknownFieldsStopNoReplica` | An unknown field at a random depth of 5 RPCs; kill; power loss of all | No node exits, no replica halts, a refused append is not applied |
| `TestFullDisksFreeSpace` | Zero free bytes, or usage above `--max-disk`, on all nodes, with two groups in each segment | Truncation or deletion frees half of the dropped bytes within a minute on every node, and writes resume |

| Finding | Verdict |
|---|---|
| A flip that makes `db/OPTIONS-*` unparsable discards the store, although that file holds no state. On three nodes it discards all. Seed 16006, then by hand. | Product (I13). The file test requires no availability, so it shows this only in its log. |
| `store.json` has no checksum. A flip stops the start (seeds 16004, 16005) or is reported as a copied directory (16003). | Product; no wrong record. |
| A flip in a young store's table on every node loses all three stores. | Documented. By hand, `recover` brought back all 501 records. |
| The unknown-field test counted no decided `SetDefaultRetention`. | The check. It expected `invalid_argument`, as `Execute` gives, and got `upgrade_required`. |

Not recorded: a flip in the last frame, an unapplied entry without a copy, detection by the scrub alone, `recover` from lost
stores, `prune`, logs that already hold an unknown field, and a follower that keys have filled.

## A drain that returned early

Seed 21011 of `TestPromisesHoldWhenAddressesAndDirectoriesChange` failed in its set-up on 4467ed6: a drained node led a group. The product was wrong.
`node drain` accepted a `leader_count` of 0 from a report that preceded both the drain and the node's first leadership.
`TestDrainWaitsForAnUnreportedLeadership` failed 5 of 5 runs. The meta leader now sets `drain_pending` until the node reports that it is
draining, and the command waits for that: 0 of 5, and the unchanged promise test passes. Draining a node without leaderships now takes two reports, 1 to 2 s.
Asking the node directly was not built: the command would need a route to that node.

## The injector fell behind the load

Under `-race` at a load average of 200, `TestRecordsWithAnIntactCopySurviveDamage` was still in its first fault after 7 minutes,
polling with an expired context beside a healthy cluster. Each node had 297 MiB of side files, which the injector read and searched
once for each target while the load added more. That is the inferred cause. It now reads only side files of a target's size.

## Clients without routing

The list was made again from the brief, `guarantees.md`, `api.md` and `consumers.md`. No recorded client was a generated stub, used
`AppendStream`, read an HTTP page, tail or range, or started at a time. No link was cut, and no side file was between 1 and 8 MiB, where
writes leave the page cache. `TestPromisesHoldWithoutClientRouting` adds these, on the proxies of `chaos`, which became `faultnet`.
It runs beside the other tests. Its first version gave every call 4 s, as long as a node waits for a leader, so nearly every
failure was the client's own timeout and tested no `refused`. Some calls now get 10 s. With 150 ms of delay the degraded leader
handed over by itself (no takeover attempt in one instrumented run); with 400 ms, two faults gave 4 attempts. The test reports a
mutant that calls a lost append `refused`, and one whose search skips records of exactly the requested time.

| Finding | Verdict |
|---|---|
| An entry node gives up a stalled connection, answers `unknown`, and routes the stream's later appends anew. The held append then arrives, and the log is 0, 2, 1. | Product; fixed. Found by reading: 4 random runs with that fault missed it, because the cancellation arrives right behind the append. `TestLateForwardedAppendDoesNotFollowALaterOne` separates the two, and failed 3 of 3 runs. |
| An HTTP tail whose replica was moved ended with `replica_not_found`, which the docs reserve for direct routing (seed 12). | Product; it now ends with `unavailable`. |
| `MoveLeader` right after another move failed after 3 s in 3 of 16 runs of `TestForwardedStreamsContinueThroughLeaderChanges`. The new leader had not measured its followers yet, and refused the only attempt. | Product; the node retries for 0.5 s. |
| An HTTP page from a time began with a record that was 259 ms older (seed 41). The search had ended at the end of the log, and the read that followed saw later appends. | Product; such a page is now empty, as the log was at the search. A tail still delivers every later append. |

The stream now ends, as a direct one does when its connection breaks. It continues only if the other node ended the stream itself, or
was no relay and its address refuses connections. Rejected by reasoning: a producer ID for each stream would evict the Go clients' from the table of 1,024;
refusing only that group would make a client that retries on the stream loop forever; and a generation number at the receiver misses a
leadership that moves away and back. Left open: a firewall that rejects new connections and delivers the old one's bytes looks like an exit.

The merge of the two checkers (a5f885c) was compared rule by rule with both originals, and dropped none. `chaos` inherits the exemption
for a sideloaded append with an unknown outcome, but pipelines only inline records.

At ca43623, new seeds 73100 and 73101 with 40 s of faults passed on the first attempt: 774,094 calls, of which 642,872 succeeded, and
42,302 pages of tails, under 249 faults. So did the 8 tests that run e5d310c or 99022a9.

## Cluster version 5, on real file systems (issue 37)

The list was made again from the brief and the manual, by a model that wrote no product code. The two existing checkers left these gaps:

- Their power loss is the fault layer's, their reboot a flag, and their disk image a copy with a relinked inode. A mistake that the product and the
  fault layer share would pass both.
- No history had `--trust-disk`, `node mark-lost`, `WatchRoutes`, nearby reads or `timeout_ms`. Links and jobs were in use only during their own fault.
- No fault replaced or rolled back one volume of a node's two, or cut the power during a move of side files.

A separate program of about 1,900 lines closes them. It is not in the repository, because it needs root, and it imports only `api` and `client`. Each node
has a network namespace, and two ext4 or XFS volumes on loop devices in memory; one node has a single volume, and one has `--trust-disk`. A run has six
nodes in three zones, or three nodes, with or without TLS.

| Fault | How |
|---|---|
| Power loss of a node, a zone or all; reboot of all | The file system's shutdown ioctl without a log flush; a new mount |
| Kill, pause; cuts of a node, of a zone and in one direction | Signals; packets go to an absent MAC address. With an odd seed, further pauses overlap every fault. |
| Full data or side volume, on one node with a power loss, or on all | `fallocate` down to 0 or 4 MiB |
| Rollback of both volumes, or of one, to a running node or a clean stop | A block image under `fsfreeze`. It then forms a majority with a zone that was cut off, while the other holders are down. |
| A new data volume, side volume, or both; a move of the side files | The manual's steps, with power losses in between |
| A zone's maintenance, with a death in another; power loss of all, and `mark-lost` | Every group must then take a write within a minute. |
| Overload | Links of 24 Mbit/s under a flood with `timeout_ms` |

All clients run throughout. Each node has a consumer that tails, reads nearby, and links or downloads.

| Promise | Rule |
|---|---|
| Durability, one log | Each acknowledgement, page, tail, download, link and restored record has the final log's bytes at its offset. So has every replica at the end. |
| Linearizability | No leader read or new append falls below what any earlier call had returned. No read shows a record before it was sent. Follower reads reach `MinOffset`. |
| Outcomes, batches, keys, conditions, order | No record is refused and saved, saved twice or in part, at an unexpected offset, or out of its stream's order. Shed appends count as refused. Keys outlive truncation and restore. |
| Fences, cursors, retention | No append of an earlier epoch follows a fence. No acknowledged command is undone, and nothing is truncated unasked. |
| Accounting | Every status equals the sum over the final log. At the end the side files on disk equal the reported count, and `verify` and `fsck` find nothing. |
| Imports | Killed and repeated commands, with moved files, with and without IDs, save each file once and in order. |
| Jobs | Between a successful pause or cancellation and the resumption, no new record of the job is acknowledged. |
| Links | A reported file has its bytes after a power loss, and after its record's truncation. |
| Routes | Watchers that resume from versions never lack a group or go back to an earlier ID, and end equal to the catalog. |
| Backups | Killed runs and `prune` harm nothing. The oldest kept and the latest generation restore into a new cluster, with everything acknowledged before their start. |

**The checker can fail.** Each run alters its own history in 23 ways, and requires the matching report. Two losses that the manual documents were also
planted in real clusters: a rollback of all nodes gave 337 reports of lost records, and an image under `--trust-disk` 3,468. The same image without that flag gives none.

My first rollback fault proved little: the lagging zone had met the node after the image, so a handshake exposed it. The cut now precedes the image.

| Finding of the first pass | Verdict |
|---|---|
| `Group.GetStatus` ignores `ReadOptions.MinOffset`, so a follower's status can lack the caller's own write. Release a8ff57eb does too. | Product. Its documentation now says so (9c548d72), and the rule applies to pages only. |
| A node had just been replaced, and had no replicas yet. Another then shared groups with only three peers outside its zone, and its stop left no proof. A death during that maintenance stopped 13 of 48 groups (seed 101). | Within the manual's rule, but nothing showed it. The node now logs a warning, and the check requires writes only after a recorded clean stop. |
| `LinkRecord` failed with an I/O error (seeds 103, 105). | The check. It had cut that volume's power. |
| A watcher had epoch 80, and the check expected 79 (seed 121). | The check. A fence that had timed out committed later. It now asks the leader, and the seed passes. |

Not recorded here: `--stamp-dir`, the shares of job weights and rates, which replica serves a nearby read, and whether a manual group stays in place. The loop
devices keep every write that has reached them, so a missing flush of a device's cache would pass.

### Runs

An event is one recorded call or page of a tail. A full run has 27 faults and takes 5 minutes; the seed fixes their order and targets, but not their timing.
The first pass, from 3299f106 to a66f14ea, completed 15 runs and had only the findings above. The last passes used new seeds, and each ran once:

| Commit | Seeds (6 nodes, 6 with TLS, 3 nodes) | Events | Faults | Violations | Alterations reported |
|---|---|---|---|---|---|
| b30a854c | 37001 to 37003 | 1,427,660 | 81 | 0 | 69 of 69 |
| dc8e381a | 37011 to 37013 | 1,631,282 | 81 | 0 | 69 of 69 |
| 84f4e870, the final code | 37021 to 37023 | 1,571,201 | 81 | 0 | 69 of 69 |

On 84f4e870, the planted image under `--trust-disk` gave 876 reports of lost records. The existing checkers passed too, with new seeds: `chaos` on 6 nodes with
`--side-dir` (b30a854c, seed 37004, 236,880 operations, 56 crashes, no drift), and the package `promises` (2a81c5cd, seed 37005).

These imports never change a file's bytes, so they could not find the wrong advice after a refusal that 2835266f, 14d18d5b and 84f4e870 fix. A separate check of import histories did.
