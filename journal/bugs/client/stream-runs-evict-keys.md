# `append --lines --key` evicted the keys of single records

**Found by** an independent model tester of the clients.

**How it showed.** 32 shippers appended 330,000 lines under 32 keys. A repeated `append --key` then saved its record again.

**Cause.** Each batch that does not follow its stream's previous one stores a run, and runs counted as ordinary keys towards the 250,000.

**Fix.** Runs evict nothing, and go after 250,000 newer key records of any kind. The cost is that a rerun prints `-` for old offsets sooner.

**Test.** `node.TestRunsOfStreamsEvictNoKey`.
