# Catch-up of side files kept restarting on a slow link

- **Found by** an independent model tester of the core.
- **Showed:** 8 files of 4 MiB at 5 Mbit/s, which need 56 s, had not arrived after 280 s. A rerun took 210 s and 121 MiB.
- **Cause:** a whole chunk had one deadline of 10 s. Concurrent fetches shared the link, timed out and discarded their chunks.
- **Fix:** the source extends its deadline for each 64 KiB, and the receiver for each 32 KiB once it has no untried source. Until then
  the fixed deadline replaces a slow source. A follower keeps it for uploads. The same case takes 70 s and 41 MiB.
- **Elsewhere:** snapshot pieces and entry responses had one deadline for each message too. Pieces now follow the same rule. An entry
  response always extends its deadline, because `FetchEntries` tries each source once, and the untried one may be dead or lack the entry.
  `TestMessageDeadlineFollowsProgress` shows both.
- **Test:** `TestChunkDeadlineFollowsProgress`. A first test, 8 fetches at 600 KiB/s of `memnet` bandwidth, failed with a closed
  connection with and without the fix. Probably pings queue behind the chunks there; that was not confirmed.
