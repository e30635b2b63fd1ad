# Two full followers both spent their room on idle groups

**Found by** an independent model reviewer of the full-disk fixes. e974a96 caused it.

**How it showed.** With five replicas, one node down and two exhausted followers, only 18 of 30 truncations passed, although the two rooms together held all backlogs (FUL-4).

**Cause.** [Neither follower counted the other](two-full-followers.md), so both stored the same backlogs at once. One would have completed the majority, and an idle group needed none.

**Fix.** An append without an uncommitted entry has the flag `OmitsUncommitted` if its leader has one, so a long backlog no longer hides that entry. Exhausted stores therefore count again.
A follower waits 1 s for the entry's commit, and 1 s more for each exhausted follower with a lower replica ID.

**Cost.** The first command of such a group, or a new leader's first read, waits up to 3 s for the follower's probe, and then those seconds.
Both followers can still store a backlog if their waits end before the first has stored it.

**What stays open.** The flag needs cluster version 4. Until then, the former rule applies.

**Tests.** `node.TestTwoFullFollowersOfFiveShareTheBacklogs`. `TestFullFollowersSpendTheirRoomBeforeClusterVersion4` is expected to fail.
