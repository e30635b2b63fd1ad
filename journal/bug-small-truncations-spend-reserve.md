# Tiny truncations spend the reserve (open)

**Found by** an independent model tester of full disks.

**How it shows.** While another program takes all free space, about 600 truncations of one 8-byte record each spend the ballasts. A truncation of 15 MiB then gets 503 (FUL-4).

**Cause.** `mayUseReserve` accepts a truncation that frees less than its own entry.

**No fix was tried.** A minimum size needs the exact freed bytes, because an estimate from the mean record size would refuse truncations that end the outage.
It must also accept each truncation that an accepted cursor move causes, and it would delay retention by age.

**Test.** `node.TestTruncationCommitsAfterManySmallTruncations`, expected to fail.
