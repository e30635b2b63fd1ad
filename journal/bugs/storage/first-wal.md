# Early damage in a new store's first WAL passed for an empty store (I7)

**Found** by an independent model tester, as a lead from reading.

**Symptom.** With the first byte of that WAL altered and every segment freed, the log store opened empty. Only the directory's marker could notice.

**Cause.** Pebble's first WAL has no sync offsets, so any damage in it is a torn end. A rollback past the first checkpoint loses the salt, and the tail file was not read without it.

**Fix.** The first checkpoint is synced before the tail file is created, so a tail file without a checkpoint is damage. That costs a new store one sync.

**Test.** `TestDamageToTheFirstWALLosesNoCommitSilently`.
