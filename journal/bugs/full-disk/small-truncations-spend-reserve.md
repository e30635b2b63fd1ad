# Tiny truncations spend the reserve (open)

**Found by** an independent model tester of full disks.

**How it shows.** While another program takes all free space, about 600 truncations of one 8-byte record each spend the ballasts. A truncation of 15 MiB then gets 503 (FUL-4).

**Cause.** `mayUseReserve` accepts a truncation that frees less than its own entry.

**Tried and undone.** 3f9e254 required 32 KiB of each truncation while the reserve was low, and a full follower deferred smaller ones.
That caused [a worse outage](many-small-groups-free-nothing.md). A lower minimum has the same fault with smaller groups.
Allowing each group one small truncation would let many groups spend the reserve. A fix must weigh the truncations of all groups together; that was not tried.

**Test.** `node.TestTruncationCommitsAfterManySmallTruncations`, expected to fail.
