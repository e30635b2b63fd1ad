# Tiny truncations spend the reserve

**Found by** an independent model tester of full disks.

**How it shows.** While another program takes all free space, about 600 truncations of one 8-byte record each spend the ballasts. A truncation of 15 MiB then gets 503 (FUL-4).

**Cause.** `mayUseReserve` accepts a truncation that frees less than its own entry.

**Tried and undone.** 3f9e254 required 32 KiB of each truncation while the reserve was low, and a full follower deferred smaller ones.
That caused [a worse outage](many-small-groups-free-nothing.md). A lower minimum has the same fault with smaller groups.
Allowing each group one small truncation would let many groups spend the reserve.

**Fix.** While the reserve is low, a truncation must drop a side file, about 1 KiB, or a quarter of its group's records. The first two free more than their commit takes.
The quarter lets any group be emptied however small it is, and allows it about 30 such truncations at most. Cursor moves share the rule, with a block as their minimum.
The refusal is `unavailable`, which clients retry: with `disk_full`, an existing test failed that truncates one byte just after space has returned.
Very many tiny groups can still spend the reserve with one truncation each, at about 256 bytes apiece.

**Test.** `node.TestTruncationCommitsAfterManySmallTruncations`.
