# An interrupted fetch of keys keeps its charge (open)

- **Found by** an independent model tester of e974a96.
- **Showed:** the leader restarted while a needed, full follower fetched 24,000 keys. Truncations then got 503, although the keys fitted.
- **Cause:** a fetch charges all its keys to the quorum room at its start, and nothing refunds them.
- **Fix:** not tried. `endSnapshotFetch` could refund the keys that were not stored.
- **Test:** `TestFullFollowerResumesAnInterruptedFetchOfSnapshotKeys` is expected to fail.
