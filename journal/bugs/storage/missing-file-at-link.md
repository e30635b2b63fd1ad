# A side file that was missing at its link stopped the node

**Found** by an independent model reviewer of the client fixes. A follower's staged file was removed before the commit, or its side file before a second upload
with the same `upload_id`. The follower exited with `link 1 side files: ... no such file or directory`. No data was lost.

**Cause.** A replica takes an entry without I/O, from what it knows of its files. The link was the first to notice the loss, and every error there stopped the node.

## Two attempts that did not suffice

1. **The link waited up to 30 s for the repair** (46c61da), and held up all other links. An independent model reviewer of the storage fixes found that the node
   still exited behind a repair backlog or a slow network, and when the peers had truncated the record.
2. **A second, urgent repair loop** (never landed). An urgent fetch of 1 MiB still took from 7 s to over 30 s at 16 Mbit/s, and no fetch finds a truncated file.

## Fix

The link no longer waits, and the timeout is gone. It marks the payload damaged, and the writer blocks only that group's writes (`logstore/missing_file.go`) until the
file is repaired, the entry has committed without this replica, or a later write drops it. In the last two cases the reference is stored as that of a damaged file.
Storing it at once would be simpler, but its acknowledgement could complete a majority that has one copy too few. No format or frame changes.

A recovery's copy has no peer to repair it, so that recovery is refused. Its entries are now written before its commit index is raised, which costs one more commit.

**Cost.**

- I1 has a stated exception for such references. `verify` and `fsck` treat the file like one that vanished after its link.
- A blocked replica casts no vote. That [prevented failovers and recoveries](../replication/blocked-replica-prevents-failover.md) until a later fix.
- Until the repair, the entry is in the Raft log in memory without its file, as with any damage that is not yet detected (I4).

**Tests**, in package `node`. The first three fail without the fix, on the node's exit.

- `TestNodeSurvivesARepairBacklogAheadOfAFileMissingAtItsLink`
- `TestNodeSurvivesASlowRepairOfAFileMissingAtItsLink`
- `TestNodeSurvivesTheTruncationOfAFileMissingAtItsLink`
- `TestFileMissingAtItsLinkCountsForNoMajority`, with the mutant `missing-file-block`
- `TestCrashBeforeTheRepairOfAFileMissingAtItsLink`
- `TestEntryIsOverwrittenIfEveryCopyIsMissingAtItsLink`
- `TestCloneFailsIfAFileIsMissingAtItsLink`

`sidestore.TestLinkReportsAMissingFileUntilItsRepair` and `TestReleaseOfAMissingFileFreesItsSpace` replace the two tests of the wait.

**On three processes**, behind proxies with 16 Mbit/s per connection, after the removal of a follower's staged file:

| Case | Before | After |
|---|---|---|
| A record of 80 MiB | The follower exits. | It is repaired after 44 s, and `verify` passes. |
| A record of 20 MiB that is truncated while the follower is paused | The follower exits. | It keeps running, no side file is left, and `verify` passes. |

**A separate lead.** On the in-process test network at 400 KiB/s per node, an ordinary repair of 20 MiB did not finish in 10 minutes, before this fix too.
The transfer delays the heartbeats until the connection is closed. That network has no congestion control and queues 4 MiB for each connection.
Real processes (TCP with BBR, `tbf` at 400 KiB/s, queues of 100 ms and 3 s) repaired 20 MiB in 57 s without pacing and 66 s with it, with no failed attempt.
A long queue in a router, beyond the sender's host, was not tried.
