# Leader reads wait behind the repeat of a write that cannot commit

**Found by** an independent model reviewer of the retention fixes.

**How it showed.** Every write failed with ENOSPC. From 12 s after a record's expiry, when the retention repeated its truncation, leader reads timed out.

**Cause.** The answer to a repeat waits in a barrier for the first attempt's commit, and barriers are released only in order.

**Fix.** Every satisfied barrier is released. A read depends only on its own read index, and a repeat still waits for its own index and quorum.
The answers to writes keep their order, because their indexes never decrease. Repeats also no longer count towards the 16,384 reads that may wait in a group.

**Test.** `node.TestLeaderReadPassesTheRepeatOfAPendingWrite`. On three processes, reads got 503 from 12 s after the expiry, and now get 200 through the run's end at 27 s.
