# Two cut links of the meta leader blocked a working group's administration

**Found by** an independent model tester of the core.

**How it showed.** With 5 nodes, the meta leader could not reach two replicas of a group. Appends succeeded, but `status` called the group unavailable and its deletion failed.

**Cause.** Reports and actions are not relayed. Both nodes drained, which gave the group no leader that reports.

**Fix.** A meta leader that misses two stores asks the other voters to probe them, and transfers its leadership to one that reaches more stores.
This needs a meta voter with better links. Relaying every report, probe and action would not, but is a far larger change.

**Tests.** `server.TestAllNodesReportAlthoughTwoLinksOfTheMetaLeaderAreCut`.
