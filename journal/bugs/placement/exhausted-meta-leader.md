# An exhausted meta leader stopped all administration

**Found by** an independent model tester of backups.

**How it showed.** All nodes refused appends, and the meta leader's disk was exhausted. `group delete`, which would free space, timed out.

**Cause.** The leader refused its own appends to await a transfer. Both space levels had one leader priority, so it chose no follower.

**Fix.** An exhausted store has a lower priority.

**Test.** `node.TestExhaustedMetaLeaderHandsOverToAFollowerThatRefusesWrites`.
