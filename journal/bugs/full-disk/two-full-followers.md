# Two full followers of five each counted on the other

**Found by** an independent model tester of the full-disk fixes.

**How it showed.** Two exhausted followers missed 12 MB, which fit their quorum room. After a third follower was killed, neither stored it, and truncations got 503 (FUL-4).

**Cause.** `isNeededByQuorum` counted an exhausted store, which refuses the same entries. The leader's window of 8 MiB hid the uncommitted entry, which is the other signal.

**Fix.** Only stores below `SpaceExhausted` count. A follower can therefore use its quorum room although an exhausted peer holds the entries.
That [was a regression](two-full-followers-store-idle-groups.md), so cluster version 4 replaces this rule.

**Test.** `node.TestTwoFullFollowersOfFiveCompleteAMajority`.
