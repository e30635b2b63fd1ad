# `verify` does not count the missing file of a blocked write

**Found by** an independent model reviewer of the fix of [missing files](bug-missing-file-at-link.md).

**How it showed.** `status` reported the damage, and `verify` counted no damaged file.

**Cause.** The check reads the stored references, and a blocked write has stored none.

**Open.** No fix was tried.

**Test.** `node.TestCheckCountsAFileMissingAtItsLink`, which is expected to fail.
