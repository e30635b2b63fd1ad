# After a start on a full XFS, a node could exit or stall

**Found by** `node.TestRepeatedStartsOnAVolumeThatAnotherProgramKeepsFull`, which failed in 7 of 96 runs with the race detector, and in none of 360 after the fix.

**How it showed.** The node exited with "switch to the new MANIFEST", or it committed nothing any more.

**Cause.** Both came from moving the tables of such a start from memory to the disk. A failure to create the marker's temporary file counted as an undecided switch,
which is fatal. And the move spent the ballast even if it freed nothing; the other program took that space, and commits had no reserve left.

**Fix.** A switch is undecided only if a new marker may exist. The tables move only if the whole ballast fits afterwards, and it is created at once.

**Tests.** `node.TestFailedCopyOfTablesInMemoryIsRepeated` and `TestStartOnANearlyFullDiskKeepsAReserveForCommits`.
