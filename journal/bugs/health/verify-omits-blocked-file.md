# `verify` did not count a side file that was missing at its commit

**Found by** an independent model reviewer of [the block on a missing side file](../storage/missing-file-at-link.md).

**How it showed.** A follower's staged file was removed. While its write was blocked, `status` reported the damage, and `verify` 0 dangling references.

**Cause.** The check of a replica reads the stored log, which lacks the blocked write.

**Fix.** The check also counts the group's files that the side store lists as damaged and that the stored log did not name.

**Cost.** A voter's removal waits while another voter is blocked in this way.

**Test.** `node.TestCheckCountsAFileMissingAtItsLink`. On three processes with both followers blocked, `verify` counted 0 dangling references, and now counts 2.
