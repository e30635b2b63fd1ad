# An existing group was reported as deleted

**Found by** two independent model testers. A node was cut off or down while a group was deleted and created again. Through it, leader
reads and appends of the new group got the definite `group_not_found`.

**Cause.** Without a meta leader, a node resolves a name from its own replica or catalog, and did not say so. The Go client took the first
route. The node's router pinned the request to the outdated ID, whose replicas rightly said "deleted". It also took any other ID of a name
as proof of a deletion, even a lower one.

**Fix.** Such a route is marked as stale.

- The Go client asks its other nodes, and prefers a confirmed route, then the highest ID. If the ID of a stale route turns out to be deleted,
  the call fails with `unavailable`.
- The router drops a pin that it took from a stale route when a node calls that ID deleted, and resolves the name again.

**Cost.** While no meta leader exists, opening a group asks every configured node instead of the first that knows it.

**Not changed.** A replica that is cut off and missed the deletion still answers follower reads. They show committed records of an earlier
state, which is what lag means. Refusing them would end follower reads in every partition.

**Tests.** `TestOutdatedCatalogDoesNotDenyARecreatedGroup` and `TestStaleRouteDoesNotHideARecreatedGroup`.
