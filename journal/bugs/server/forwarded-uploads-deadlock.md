# Uploads that nodes forwarded to each other deadlocked

**Found by** an independent model tester of the clients.

**How it showed.** Three nodes with `--memory 512MiB` each got 120 chunked POSTs for a group of the next node. After 63 s, half of them had failed with `overloaded`.

**Cause.** An entry node held 512 KiB of `upload_prefixes` while the leader waited for its own pool of that name, which its entry requests had filled.
Reading found the same cycle in `uploads`, in the `forwarded` pools between a relay and the leader, and in `routed_appends` between an entry node
and a node that may relay, which after a failover is often the new leader itself.

In `responses`, unsent downloads for other nodes took the memory that the node needed to receive its own. After 5 s eviction reset the connection, and
35 of 300 forwarded downloads got `unavailable` from a healthy cluster.

**Fix.** Entry calls, calls that may be relayed and other forwarded calls wait for three disjoint sets of pools. A gRPC upload takes the entry node's prefix
before the leader's, as an HTTP append does; in the opposite order, separate pools still deadlock. The new reserve takes 1/128 of the budget from the
bytes that pools borrow, and `responses` gives one of its four reserved units to `forwarded_responses`.
The three response pools [share their reserves](relayed-reads-blocked.md). The other `relayed` pools and `forwarded_uploads` have no reserve, so they serve one message at a time while the ledger is full.

**Tests.** `TestUploadsWithoutASizeThatNodesForwardToEachOtherAreSaved`, `TestEachHopWaitsForItsOwnPools`.
