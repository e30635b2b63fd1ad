# A fallback kept a deposed leader's overwritten record if the first recovery had read a lost store

- **Found by** an independent model reviewer of f5e3d705.
- **Symptom:** After the successor was lost, `recover group` served a never-acknowledged record in place of the acknowledged one, without `unverified_offsets`.
- **Cause:** `describeReplacedLog` took the last term from the replicas' summaries, which omit lost stores. It recorded the deposed leader's term, so that leader's log counted as the kept one.
- **Fix:** It also takes the last term of the log that the recovery has chosen.
- **Test:** `placement.TestReplacedLogHasTheLastTermOfALostStore`.
