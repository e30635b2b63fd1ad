# A start fails once all ballasts are spent (open)

**Found by** an independent model tester of full disks.

**How it shows.** 7 to 18 kills on an XFS that another program refills spend all ballasts. The next start exits after 5 s (FUL-6). The store is intact, and starts once space is freed.

**Cause.** Each start needs new blocks for a WAL and a segment, because its boot ID must be durable before a peer sees it (I7). The other program takes what the start frees.
The tester also saw that a start did not reclaim a borrowed `ballast.rewrite` that no row locates yet.

**No fix was tried.** A start would have to overwrite existing files only, which Btrfs does not allow without space.

**Test.** `node.TestStartAfterAllBallastsAreSpent`, expected to fail.

`logstore.TestPowerLossWhileRewritesReuseTheBallast` starts its images at zero free bytes again, which d537974 had removed. It hung there because its harness
did not call `OpenMainStore` as a node does. It gives each image a `ballast.rewrite`, so it does not cover the borrowed file.
