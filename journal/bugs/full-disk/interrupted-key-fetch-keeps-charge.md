# An interrupted fetch of keys kept its charge

- **Found by** an independent model tester of e974a96.
- **Showed:** the leader restarted while a needed, full follower fetched 24,000 keys. Truncations then got 503, although the keys fitted.
- **Cause:** a fetch charges all its keys to the quorum room at its start, and nothing refunded them.
- **Fix:** `endSnapshotFetch` refunds the keys that were not stored. A fetch that goes on with another source or term keeps its charge.
- **Test:** `TestFullFollowerResumesAnInterruptedFetchOfSnapshotKeys`.
