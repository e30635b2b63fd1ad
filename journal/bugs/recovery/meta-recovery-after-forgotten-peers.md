# Bug: `recover meta` on a node that had forgotten its peers replaced a running meta group

**Found by** an independent model tester of the operator's tools, on real processes of bb1140e.

**How it showed.** A node lost its store, and its `--join` named only nodes that were gone. `recover meta`, sent to it right after its start, succeeded. In a healthy
cluster of 8 it replaced the meta group and reset the default retention. During another recovery it left two meta leaders of one generation, which issued the same group ID.

**Cause.** The survey probes `--join` and the known addresses, which were only in the main store. The node took "I know nobody" for "nobody answers".
A node that had just joined knew one peer, and had the same fault if that one stopped.

**Fix.**

- From format 4 on, `addresses.json` holds a copy of the addresses, and outlives the main store. A background task writes it, so that a stalled disk holds up no probe.
- A joining node takes all addresses that the joined node knows.
- The copy can be missing or damaged. If no reachable node has a meta replica, or knows any store besides those that answer, the command refuses,
  unless every address answers and there are at least two nodes. The operator has then named the cluster in `--join`, as after the loss of all stores.

| Rejected | Why |
|---|---|
| Waiting for a peer's probe | The leader picks 2 addresses per second, and a timeout proves nothing. |
| Reading the addresses from the lost store | They go with a deleted `db/` or a zeroed table, and the preview would have to scan all files. |
| A field of `store.json` | Its bit correction ends at 8 KiB, and other damage to it stops the start. |

**Limit.** The copy lags by a fraction of a second, and is not updated while the disk's reserve is low. A node all of whose known peers are gone cannot tell that
from a partition, like one that was stopped for that long.

**Tests.** `placement.TestMetaRecoveryProbesThePeersOfALostStore`, `TestMetaRecoveryProbesThePeersOfTheJoinedNode` and `TestMetaRecoveryWithoutAnyKnownPeerNeedsACurrentJoin`.
