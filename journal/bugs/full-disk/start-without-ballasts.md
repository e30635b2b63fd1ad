# A start fails once all ballasts are spent (open)

**Found by** an independent model tester of full disks.

**How it shows.** 7 to 18 kills on an XFS that another program refills spend all ballasts. The next start exits after 5 s (FUL-6). The store is intact, and starts once space is freed.

**Cause.** Each start needs new blocks for a WAL and a segment, because its boot ID must be durable before a peer sees it (I7). The other program takes what the start frees.

**Fixed part.** After a kill during a rewrite, `ballast.rewrite` is a segment that no row locates. The segment log freed it only after Pebble's first write, which needed that space.
A start on a full disk with less than 2 MiB of ballasts now opens the store read-only first, and frees such segments. That doubles its replay. Test: `node.TestStartReclaimsABorrowedBallast`.

**What stays open.** XFS creates a file only with about 200 KiB free, and Btrfs needs new blocks for it. The node must release them first, and no system call keeps them from another program.
Each start can therefore lose a part of any finite reserve. Only a start that creates no file would not. It would have to reuse Pebble's WAL, the segment, `store.json` and the marker,
whose new inode is what exposes a restored directory (I7). That was not tried.

**Test.** `node.TestStartAfterAllBallastsAreSpent`, expected to fail.
