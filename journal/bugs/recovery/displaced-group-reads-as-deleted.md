# A displaced group was reported as deleted

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** `read` said that a listed `g.displaced-2` was deleted, and `backup` wrote a complete generation without it.

**Cause.** Retired replicas, and the tombstones on the recovery's survivors, answered `group_not_found`. They cannot know whether the catalog lists the group again.

**Fix.** Both answer `replica_not_found`, which makes a client or a forwarding node ask the catalog. A listed group is then unavailable.

**Cost.** Without the meta group, a handle of a replaced group is unavailable instead of not found.

**Tests.** `node.TestRetiredReplicaKeepsItsLogAndJoinsNoMajority` and `sidelog.TestDisplacedGroupOfResumedNodesIsUnavailableUntilItsRecovery`.
