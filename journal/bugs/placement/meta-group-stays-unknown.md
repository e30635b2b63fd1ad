# A meta group without a majority stayed "not known yet"

**Found by** an independent model tester of the operator's tools. One node was down, and a second ran from a copy that waited for it. The
status promised an election, and the alert never fired.

**Cause.** Without a meta leader, the overview took any reachable majority for one that is electing, without a time limit.

**Fix.** A replica that withholds its vote does not count, and no election counts as running after 30 s.

**Test.** `TestInventoryCountsGroupsWithoutAMetaLeader`.
