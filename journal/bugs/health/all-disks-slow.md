# Appends failed for good while every node's syncs took 1.7 s

- **Found by** a model reviewer of the server.
- **Showed:** after 37 s the group had no leader, and every append got 503 until the delay was removed.
- **Causes:** a commit has two syncs, so each node counted as stalled for the last 1.4 s of each commit and as healthy in between.
  Leaders handed over to equally slow followers. A campaign then lasted at most 4 s, and a vote took up to 6.8 s, so no election ended.
- **Fix:** a candidate also waits twice as long as its own write took, and from the third term without a leader every voter's wait doubles, up to 51 s.
  A store that stalled in the last 30 s does not replace a leader whose own stall has lasted under 10 s.
- **Result:** all 16 appends of the same 100 s succeed, in one term. With syncs of 1.1 s, the first stall still causes a handover, and appends wait 13 s.
  That breaks no promise. A stalled leader must hand over, and before its followers' first stall nothing shows that they are as slow. The 13 s are that one
  failover, whose commits take 2.2 s each. The limit for a failover is a minute, and 503 is the documented answer to a request that no majority confirms within 8 s.
- **Rejected:** keeping the stalled flag between slow commits, because followers with that flag get no uploads.
- **Cost:** a hung leader is replaced after 10 s instead of 2 s if every successor has stalled in the last 30 s.
- **Tests:** `TestSlowDisksElectALeaderInOneRound`, `TestFastCandidateWaitsForASlowVoter`, `TestSlowLeaderStaysAmongSlowFollowersUnlessItHangs`.
