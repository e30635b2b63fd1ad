# A retried fence returned a wrong end of the former writer

**Found by** an independent model tester of client histories. A fence committed, another process appended with its epoch, and the retry
with the same token returned the offset after that record.

**Cause.** The answer was the current status, with only the epoch corrected. A first attempt could include later records in the same way.

**Fix.** The fence's entry and the group's state hold its offset, which a recovery clips like the other offsets. The answer's offsets, sizes and seal omit the later records.

**Cost.** One stored field, and a search of the log if later records exist. The retry of a fence from before cluster version 4 still returns the current offset.

**Test.** `TestRetriedFenceReturnsTheFormerWritersEnd`.
