# A new client's first append failed with `producer_expired` at a failover

- **Found by** an independent model tester of clients.
- **Showed:** after 1,030 earlier writers, a new `append --lines` whose leader was paused failed with an unknown outcome (GO-2).
- **Cause:** a new or idle handle sent an old `min_offset`, which must not rise after an attempt with an unknown outcome.
- **Fix:** before the first attempt of a keyless append or upload, a handle reads the leader's status unless it has appended or done
  so in the last 10 s. The read cannot append, so `min_offset` still precedes every attempt. It costs one round trip.
- **Limit:** the retry is still refused if the group forgets a producer that wrote within those 10 s.
- **Test:** `TestFirstAppendIsRetriedAfterOtherProducersExpired`, `TestFirstUploadIsRetriedAfterOtherProducersExpired`.
