# A backup during a repair saved a group of 5 replicas as one of 3

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup ran while a dead node's replicas were replaced. Its restore succeeded, and some groups had 3 replicas for good.

**Cause.** The count was inferred from the voters. A group of 5 has 4 while a demoted voter waits for its replacement, and 3 or 4 while it grows.

**Fix.** A route carries the catalog's count, and a backup stores it as the length of `status.replicas`. A new manifest field would have
been unreadable for release 9e0eb49. For that release's `backup`, `ListKeys` lists a demoted voter until it is replaced.
`recover meta` made the same inference when it adopted a group, and now counts that voter too.

**Limit.** If no catalog of this release answers, the voters still decide, so a group in the middle of a resize can be saved with its former count.

**Tests.** `backup.TestBackupSavesTheReplicaCountOfTheCatalog`, `node.TestBackupStatusCountsADemotedVoterUntilItIsReplaced` and
`control.TestAdoptedGroupKeepsFiveReplicasWhileAVoterIsDemoted`.
