# A full follower that has missed an append could not complete a majority (partly open)

**Found by** an independent model tester of full disks.

**How it shows.** One follower is full, the other two nodes commit an append, and one of them stops. No truncation commits until it returns or space is added (FUL-4).
If it was the leader, linearizable reads fail too (FUL-2). Release 9e0eb49 has the same bug.

**Cause.** `isQuorumWaiting` let the follower use its reserve only for an uncommitted entry.

**Fix.** `replica/missed_entries.go`. A voter concludes that it is needed if the other live stores are no quorum, or if an entry of the leader stays uncommitted for 1 s, as after a cut link.
It then stores a message's entries if all of them fit the quorum room: the free space above half a unit, and half of the spare bytes of `ballast.start`.
The groups share that room. A message that ends before the commit index must leave as much room as it takes, so a backlog that is too long does not block short ones.
Side files had the same fault, from 2.5 free units on. Their fetches now use the free part of that room.

**Cost.** Such a follower can go from `imports-refused` to `exhausted`, which refuses the appends of other groups that need it.

**What stays open.** A backlog above that room. Raft commits an entry only on a majority that stores all entries before it, so neither a truncation nor a new leader's first entry can commit.
A follower that acknowledged entries without their records would leave them on one disk if the stopped node is lost, and could be elected without them.
A truncation that the leader applies alone could be overwritten, after it has destroyed one of two copies. A larger room only moves the limit, at the cost of the rewrites' reserve.

**Tests.** `node/missed_entries_test.go`. `TestTruncationCommitsWithAFullFollowerThatMissedMoreThanItsReserve` is expected to fail.
