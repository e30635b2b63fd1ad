# Open bug: before cluster version 4, `recover meta` on a new node can replace a running meta group

**Found by** an independent model tester of recoveries, on real processes. It is a gap in [the fix for forgotten peers](bug-meta-recovery-after-forgotten-peers.md).

**How it shows.** During an upgrade no node writes `addresses.json`. A node whose `--join` names only removed nodes loses its store, and an empty node joins it.
`recover meta`, sent to the empty node before any peer has probed either, replaces the running meta group and resets the default retention.

**Cause.** `checkPeersKnown` passes if two nodes answer and no address is unreachable. The survey has only the `--join` of the node that takes the command.

**Not fixed.** These options were considered, and none was built:

| Option | Obstacle |
|---|---|
| Removing the exception | A cluster that has lost all stores before version 4 could not be recovered. |
| Surveying every node's `--join` | It needs a new field of `Identity` before version 4, and every survivor would need a current `--join`. |
| Granting the exception only to a node with a lost store | It refuses valid recoveries through a new node, and two such nodes that name each other still pass. |

The refusal no longer advises just any other node, which could lead here.

**Test.** `placement.TestMetaRecoveryViaTheJoinerOfANodeWithoutKnownPeersIsRefused` is expected to fail.
