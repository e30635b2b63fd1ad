# A fetch stayed on a slow source after the fast one had restarted

**Found by** an independent model tester of 41bc81d, which caused it.

**How it showed.** A follower would have taken 15 minutes for 64 MiB from a source at 500 kbit/s, although the other was down for only a second.

**Cause.** A slow last source no longer failed the fetch, and only a new fetch tried an unreachable source again.

**Fix.** After each chunk that takes over 10 s, the fetch tries the unreachable sources again.

**Test.** `transfer.TestFetchFromASlowSourceTriesAnUnreachableOneAgain`.
