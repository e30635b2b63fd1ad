# After a start on a full XFS, a node could exit or stall

**Found by** `node.TestRepeatedStartsOnAVolumeThatAnotherProgramKeepsFull`, which failed in 7 of 96 runs with the race detector, and in none of 360 after the fix.

**How it showed.** The node exited with "switch to the new MANIFEST", or it committed nothing any more.

**Cause.** Both came from moving the tables of such a start from memory to the disk. A failure to create the marker's temporary file counted as an undecided switch,
which is fatal. And the move spent the ballast even if it freed nothing; the other program took that space, and commits had no reserve left.

**Fix.** A switch is undecided only if a new marker may exist. The tables move only if the whole ballast fits afterwards, and it is created at once.

**Open.** An independent model reviewer of this fix refilled ext4 volumes every 1.5 s. After such a start, truncations spent every ballast in 3 of 5 runs, and
in none of 5 before the fix; the next start can then hang. By reading, the tables now stay in memory longer, and meanwhile `ballast.rewrite` is not refilled and
rewrites may spend `ballast.start`. No fix was tried; `TestRewriteAfterAStartOnAFullDiskLeavesTheStartBallast` shows the latter, and is expected to fail. The fix stays, because the former stall needed only one refill.

**Tests.** `node.TestFailedCopyOfTablesInMemoryIsRepeated` and `TestStartOnANearlyFullDiskKeepsAReserveForCommits`.
