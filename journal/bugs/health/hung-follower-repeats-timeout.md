# A follower whose reads hung waited 6 s for each page

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** with hung segment reads on one follower, 6 of 24 follower reads failed (`--from-time`, after 30 s) or took 91 s (a backlog of 15 MB).
- **Cause:** `runUnlessStalled` waited `storeReadTimeout` for each page and bisection step, although the node had detected the stall.
- **Fix:** while a read is stalled, the first timeout is 500 ms. On real processes 0 of 24 fail. The local read is still tried, because the stall may concern one file only.
- **Cost:** meanwhile, a read that is merely slow gets `unavailable` after 500 ms instead of 6 s, if no other replica supplies its entries.
- **Test:** `TestFollowerWithAStalledReadUsesOtherReplicasEarly`.
