# `recover group` filled the survivor's disk and stalled it

**Found by** an independent model tester of the operator's tools.

**How it showed.** The only survivor's disk was 62% full of one group's inline records. The command never returned, and the node had no free
byte until its restart.

**Cause.** The copy was always made on the node with the newest log, and checked no space.

**Fix.** The copy stops at the level that refuses imports, and is made again on the node with the most free space. That alone still hung: the
survivor became the first learner and could not fit the log beside its former replica, which stays until the group has two voters. A
recovered group now passes over a learner on a full node, and adds the next.

**Test.** `sidelog.TestRecoverGroupCopiesToAnotherNodeIfTheSurvivorLacksSpace`.
