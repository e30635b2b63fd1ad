# A rewrite read the checkpoint while it was written

- **Found by** the race detector in a full CI run.
- **Cause:** the copy of a rewrite runs beside checkpoints, and read their sequence without a lock.
- **Fix:** both take the log's mutex.
- **Test:** `TestViewsAreStableDuringCommitsAndMaintenance` with `-race`, which showed it only now and then.
