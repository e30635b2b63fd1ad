# Without free inodes, fences spent the inode ballast

**Found by** an independent model tester of full disks.

**How it showed.** Another program took every inode. After about 7,400 fences all commands timed out, truncations too (FUL-4).

**Cause.** Each new segment took a file of `ballast.inodes`, and only bytes could make the reserve count as low.

**Fix.** It is also low once the free inodes and that ballast are below three quarters of its size. The commands that free too little then get `disk_full`.

**Test.** `node.TestTruncationCommitsAfterManyFencesWithoutFreeInodes`.
