# A truncation by a replaced default committed after a later read

**Found by** an independent model tester of client histories. The syncs of both followers stalled while a group's records expired.
`retention set --keep-all` returned, a leader read returned all five records, and they were truncated when the stall ended.

**Cause.** The leader had proposed the truncation under the former default. A group's own retention is ordered with its truncations by its log,
but the default is not, and a read waited only for committed entries.

**Fix.** Leader reads wait for a proposed truncation whose default may have been replaced. It therefore appears to take effect at its proposal, which precedes
the return of `retention set`. A new leader commits or overwrites the entry before its first read. Waiting in `retention set` would not do:
the group's leader can be cut off from the meta group, and a group without a majority would block the command.

**Cost.** A leader read can wait for one commit. If a majority's syncs stall after such a proposal, leader reads time out as appends do.
Follower reads do not wait, and may lag as before. The finder's script ended the stall only after its read, which now gets 503. With a timer that
ends the stall, it fails without the fix and passes with it.

An independent model reviewer showed that a first version, which waited under an unchanged default too, blocked reads on full disks.

**Tests.** `node.TestReadAfterReplacedDefaultIncludesProposedTruncation` and `TestReadDoesNotWaitForATruncationByTheCurrentDefault`.
