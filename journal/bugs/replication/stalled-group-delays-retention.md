# A group that could not commit delayed the retention of its leader's other groups

- **Found by** reading the code; a model developer reproduced it on real processes.
- **Showed:** both followers of one group had stalled disks. A working group with `--drop-oldest` on the same leader exceeded its limit by about 10 s of appends, instead of one.
- **Cause:** each round of retention waited for all its truncations, up to their timeout.
- **Fix:** a round only starts its truncations, and skips the groups that have one in flight. A truncation counts against the limit of 256 concurrent ones for at most a second,
  so each 256 such groups can still delay a round by a second.
- **Test:** `TestGroupThatCannotCommitDelaysNoOtherRetention`.
