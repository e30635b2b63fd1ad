# With a low reserve, many small groups could free no space

**Found by** an independent model tester of the full-disk fixes. It was a regression of 3f9e254.

**How it showed.** 1,500 groups of ten 3,200-byte records, on disks that another program had filled. Nearly all truncations got 507, although together they free 43 MB,
and appends never resumed (FUL-3, FUL-4). A single full follower deferred them all.

**Cause.** Each truncation had to free 32 KiB. None could grow to that size, because appends were refused.

**Fix.** The minimum is removed, on leaders and followers. That reopens [the lesser bug](small-truncations-spend-reserve.md) that it had fixed.

**Tests.** `node.TestSmallTruncationUsesTheLastReserve`, `TestFullFollowerAppliesSmallTruncations`.
