# Appends to groups that could not commit blocked their leader's other groups

**Found by** an independent model tester of the clients.

**How it showed.** A node led 8 groups whose followers' syncs hung, and one group with healthy followers. After 2,400 appends of 30 kB to
the 8 had timed out, a one-byte append to the healthy group got `overloaded`, for as long as the syncs hung.

**Cause.** The followers answered heartbeats, so the leader kept its proposals without a time limit. They held the node's 64 MiB of appends in flight,
and each worker's 32 MiB of pending proposals.

**Options.** Releasing the semaphore at the request's timeout leaves the proposals in memory, uncounted. A share per group fails with enough groups, and a
reserve for committing groups does not tell an idle group from one that is about to stall.

**Fix.** A leader that has applied none of its entries for 10 s answers its appends with `timeout` and forgets them, as a former leader does. Their entries stay in the log.
It refuses new entries with `unavailable` until it applies one. While a quorum of the group's stores acknowledges entries of the worker's other groups, the
cause is probably a queue, so the timeout is 60 s. The other groups can still wait for that long. Commands stay pending; most take 256 bytes of the worker's limit.

**Tests.** `TestGroupsThatCannotCommitDoNotBlockOtherGroups`, `TestStalledLeaderFailsItsAppendsUntilAnEntryCommits`.
