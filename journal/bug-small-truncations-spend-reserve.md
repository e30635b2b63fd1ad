# Tiny truncations spent the reserve

**Found by** an independent model tester of full disks.

**How it shows.** While another program takes all free space, about 600 truncations of one 8-byte record each spend the ballasts. A truncation of 15 MiB then gets 503 (FUL-4).

**Cause.** `mayUseReserve` accepted a truncation that frees less than its own entry.

**Fix.** While the reserve is low, a truncation must drop 32 KiB, or 4 KiB if it drops all records. Its totals give the exact size. One cost about 4 KiB in that case,
and its records leave the disk only with a rewrite, so a limit of one block would only have needed larger records. Retention repeats a refused truncation with a later offset, so it passes in the end.

A single full follower had the same fault three times: by the entry, by the heartbeat's truncation point, and by one snapshot for each truncation beyond its log.
It defers all three until they free as much, or its quorum needs it. From cluster version 4 on, a snapshot names the leader's first uncommitted entry for that.

**Cost.** Smaller truncations get `disk_full` until one unit is free, and retention waits for 32 KiB.

**Tests.** `node.TestTruncationCommitsAfterManySmallTruncations`, `TestFullFollowerDefersSmallTruncations`, `TestTruncationOfAllRecordsUsesTheLastReserveIfItFreesABlock`.
The first now waits for the nodes' reserve files. It filled the disks 50 ms after their first start, and then failed in 6 of 16 runs, which [stays open](bug-low-reserve-drops-peer-positions.md).
