# `backup` fails while a leader's disk accepts no write

**Found by** an independent model reviewer of the retention fixes.

**How it showed.** Every write failed with ENOSPC, and a truncation was pending. Reads worked, but `backup` made no progress.

**Cause.** `ListKeys` reads the keys from the store, after a barrier behind all of the group's pending writes.

**Fix.** The barrier is gone. The replica lists the key records of its pending writes, and `replica.KeyRange` merges them with the store's by sequence.
The list precedes the read of the store, so a write that completes in between is in at least one. The range ends at the key count of the backup's status.
A barrier behind only the writes with keys would not do: the key of the last acknowledged append can be in the write that hangs.

**Tests.** `node.TestKeysAreListedWhileTheLeaderCannotWrite`, `node.TestListedKeysIncludeThoseOfPendingWrites`.
On three processes, the backup failed after 30 s, and now succeeds.
