# `--before-offset` made a finished restore unfinished

- **Found by:** an independent model tester of recovery.
- **Symptom:** The stores were lost before a checkpoint covered a restore. After `recover group --before-offset` inside its records, the group refused appends. Since e3b409e the rerun of the restore could fail too.
- **Cause:** The merge dropped the restore steps after the state, but kept later import IDs and locations, which raise the `KeyCount` at which a rerun resumes.
- **Fix:** It keeps those steps if the log has all of them through the last one. Otherwise it drops them and the key commands after them, and the restore stays unfinished.
- **Test:** `logmerge.TestBeforeOffsetKeepsUnappliedStepsOnlyOfACompleteRestore`.
