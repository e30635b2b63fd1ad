# After a restart with a lower cap, fences spent the whole reserve

**Found by** an independent model tester of full disks.

**How it showed.** At zero free bytes, none of 5,000 fences got `disk_full`, and a truncation then got 503 (FUL-4).

**Cause.** The reserve counted as low at 3/4 of the computed size of `ballast.start`. The existing file was larger, and the half that is kept for the next start exceeded that threshold.

**Fix.** The threshold follows the larger of the two sizes.

**Test.** `disk.TestReserveIsLowBeforeAnOversizedStartBallastHasNoSpareBytes`.
