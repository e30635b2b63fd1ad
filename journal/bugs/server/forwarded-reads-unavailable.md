# A burst of forwarded reads got `unavailable` from a healthy cluster

**Found by** an independent model tester of the clients.

**How it showed.** Three nodes with `--memory 512MiB` got 1,500 concurrent `Read` calls for pages of 800 KiB. After 6 s, 171 to 697 failed with "no reachable leader".

**Cause.** An entry node waited for `responses` before it read the leader's page, while its own unsent pages for other nodes held that pool. Eviction then reset the links.

**Fix.** The responses to forwarded calls have [their own pool](forwarded-uploads-deadlock.md). With that alone, the test still failed in 1 of 6 runs on a loaded machine,
probably because a page waited 6 s in the entry node's queue. The entry node therefore repeats a read whose connection a live node has reset, and keeps the memory that it has waited for.

**Tests.** `TestPagesThatNodesForwardToEachOtherAreServed`, `TestForwardedReadIsRepeatedAfterALateReset`.
