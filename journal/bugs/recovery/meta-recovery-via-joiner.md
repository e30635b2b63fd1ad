# Bug: before cluster version 4, `recover meta` on a new node could replace a running meta group

**Found by** an independent model tester of recoveries, on real processes. It is a gap in [the fix for forgotten peers](meta-recovery-after-forgotten-peers.md).

**How it showed.** During an upgrade no node writes `addresses.json`. A node whose `--join` names only removed nodes loses its store, and an empty node joins it.
`recover meta`, sent to the empty node before any peer has probed either, replaces the running meta group and resets the default retention.

**Cause.** `checkPeersKnown` passes if two nodes answer and no address is unreachable. The survey has only the `--join` of the node that takes the command.

**Fix.** Only a node with a lost store gets that exception, because the `--join` of a new node needs to name just one member. Two such nodes can still name only each other,
so the scan of the lost stores, which precedes the final survey, now also restores the addresses that they held. That needs no new format.

**Cost.** After the loss of all stores and address copies, the command must go to an earlier member. The preview does not scan, so it can pass where the command refuses.

**Limit.** If the addresses are destroyed in every reachable lost store too, the operator's `--join` is the only description of the cluster, as documented.

| Rejected | Why |
|---|---|
| Removing the exception | A cluster that has lost all stores before version 4 could not be recovered. |
| Surveying every node's `--join` | Every survivor would need a current `--join`. |

**Tests.** `placement.TestMetaRecoveryViaTheJoinerOfANodeWithoutKnownPeersIsRefused` and `TestMetaRecoveryProbesThePeersThatOnlyALostStoreKnows`.
