# A backup during a repair saved a group of 5 replicas as one of 3

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup ran while a dead node's replicas were replaced. Its restore succeeded, and some groups had 3 replicas for good.

**Cause.** The count was inferred from the voters. A group of 5 has 4 while a demoted voter waits for its replacement, and 3 or 4 while it grows.

**Fix.** A route carries the catalog's count, and a backup stores it as the length of `status.replicas`. A new manifest field would have
been unreadable for release 9e0eb49. For that release's `backup`, `ListKeys` lists a demoted voter until it is replaced.
`recover meta` made the same inference when it adopted a group, and now counts that voter too.

**Without a meta leader.** A model developer reproduced a suspicion from reading: 5 of 8 nodes died during a resize, and a backup through a node without a catalog saved 3 instead of 5, in a complete generation.
A backup now asks the reachable meta replicas, unless they have missed a whole resize. If none lists the group, it saves the voters in a partial generation, and fails.

**Limit.** A resize that neither a reachable catalog nor the group's voters reflect cannot be known. The former count is then saved.

**Tests.** `backup.TestBackupSavesTheReplicaCountOfTheCatalog`, `backup.TestBackupSavesTheReplicaCountWithoutAMetaLeader`, `node.TestBackupStatusCountsADemotedVoterUntilItIsReplaced` and
`control.TestAdoptedGroupKeepsFiveReplicasWhileAVoterIsDemoted`.
