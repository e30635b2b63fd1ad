# `backup` fails while a leader's disk accepts no write

**Found by** an independent model reviewer of the retention fixes.

**How it showed.** Every write failed with ENOSPC, and a truncation was pending. Reads worked, but `backup` made no progress.

**Cause.** `ListKeys` reads the keys from the store, after a barrier behind all of the group's pending writes.

**Open.** No fix was tried. The barrier needs to cover only the writes of applied keys, and those could be served from memory.

**Test.** `node.TestKeysAreListedWhileTheLeaderCannotWrite`, which is expected to fail.
