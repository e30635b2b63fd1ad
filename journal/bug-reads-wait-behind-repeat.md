# Leader reads wait behind the repeat of a write that cannot commit

**Found by** an independent model reviewer of the retention fixes.

**How it showed.** Every write failed with ENOSPC. From 12 s after a record's expiry, when the retention repeated its truncation, leader reads timed out.

**Cause.** The answer to a repeat waits in a barrier for the first attempt's commit, and barriers are released only in order.

**Open.** No fix was tried. Reads could pass such a barrier, if the answers to writes keep their order.

**Test.** `node.TestLeaderReadPassesTheRepeatOfAPendingWrite`, which is expected to fail.
