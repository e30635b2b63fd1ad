# After a start on a full XFS, a node could exit or stall

**Found by** `node.TestRepeatedStartsOnAVolumeThatAnotherProgramKeepsFull`, which failed in 7 of 96 runs with the race detector, and in none of 360 after the fix.

**How it showed.** The node exited with "switch to the new MANIFEST", or it committed nothing any more.

**Cause.** Both came from moving the tables of such a start from memory to the disk. A failure to create the marker's temporary file counted as an undecided switch,
which is fatal. And the move spent the ballast even if it freed nothing; the other program took that space, and commits had no reserve left.

**Fix.** A switch is undecided only if a new marker may exist. The tables move only if the whole ballast fits afterwards, and it is created at once.

**Tests.** `node.TestFailedCopyOfTablesInMemoryIsRepeated` and `TestStartOnANearlyFullDiskKeepsAReserveForCommits`.

## Its regression: truncations spent the next start's reserve

**Found by** an independent model reviewer of that fix, who refilled ext4 volumes every 1.5 s. After such a start, truncations spent every ballast in 3 of 5 runs, and the next start could hang.

**Cause.** The tables stayed in memory longer. Meanwhile no ballast was refilled, and rewrites could spend `ballast.start`. A start must write a WAL and
commit its boot ID, and those writes waited for space without a limit, as a running node's do.

**Fix.** `ballast.start` and `ballast.rewrite` are refilled while tables are in memory, and right after a segment is freed. Rewrites never use the former,
and [lose none of the latter](spent-reserve.md). `ballast.start` is twice as large, and a running node leaves half of what it has had since its start.
A start that gets no space for 5 s fails and says why. So does one whose disk fills after it has decided to write its tables there: Pebble repeated that flush without a limit.
In 3 runs on ext4, and one each on XFS and Btrfs, both files were whole after the truncations.

**Limit.** No start is possible without any block, because the boot ID must be durable before a peer sees it (I7).

**Tests.** `node.TestRewriteAfterAStartOnAFullDiskLeavesTheStartBallast`, `TestCommitsLeaveAReserveToTheNextStart`, `TestStartWithoutAnySpaceFailsAndKeepsTheStore`,
`disk.TestFlushOfAStartUsesTheStartBallastAndThenFails`, `logstore.TestOpenDoesNotRepeatAFlushWithoutSpace`.
