# A full follower that has missed an append cannot complete a majority (open)

**Found by** an independent model tester of full disks.

**How it shows.** One follower is full, the other two nodes commit an append, and one of them stops. No truncation commits until it returns or space is added (FUL-4).
If it was the leader, linearizable reads fail too (FUL-2). Release 9e0eb49 has the same bug.

**Cause.** `isQuorumWaiting` lets the follower use its reserve only for an uncommitted entry.

**No fix was tried.** The [rule for commands](bug-deferred-command-blocks-quorum.md) does not carry over: the missed appends can exceed the reserve,
and a commit without space stalls all groups of the node. A fix needs the size of the whole backlog, and a budget that the groups share.

**Test.** `node.TestTruncationCommitsWithAFullFollowerThatMissedAnAppend`, expected to fail.
