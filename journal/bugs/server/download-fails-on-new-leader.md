# A forwarded download got `unavailable` although its entry node had become the leader

**Found by** an independent model tester of node health.

**How it showed.** Side reads hung on the leader. After 20 s, forwarded `ReadRecord` calls failed with "no reachable leader", beside two intact replicas.

**Cause.** The hung attempt outlasted `electionTimeout`. The router then tried the other replicas, but not its own node, to which the leadership had moved.

**Fix.** Before a read times out, it runs locally once more if the node has become the leader during the last round.

**Test.** `TestDownloadFromAHungLeaderContinuesOnAnEntryNodeThatNowLeads`.
