# Bug: a second recovery of a restored group lost the keys of retained records without a report

**Found by** an independent model tester of recoveries, on real processes. It still showed after 5a7b369.

**How it showed.** A restored group was recovered with `--before-offset 299`. Later its only survivor lost its tables. The second recovery reported
`missing_key_count` 0, and the rerun of the import appended 299 files again.

**Cause.** Restored keys are in the steps after the last record. `--before-offset` drops those entries and keeps their key records, which then cannot be rebuilt.
`observeGap` assumed that the entries hold the keys of every retained record, and ignored the gap.

**First fix.** In a restored or recovered group, every gap that no intact replica covers counts in `missing_key_count`. That is an upper bound, which includes the keys that an earlier recovery dropped with their records.

**Second fix.** That only reported the loss. `--before-offset` now keeps the applied restore steps and the added import IDs that follow the cut, with the keys of the kept records.
An added ID that the checkpoint lacked was lost by the first recovery already. Each such command keeps its index, by which its key records name it, so one empty entry replaces each dropped entry before it.
Applying the keys again at new indexes was rejected: it doubles `KeyCount`, by which an unfinished restore resumes.

**Tests.** `logmerge.TestMergeReportsAbsentKeysOfRetainedRecordsThatNoEntryHolds`, `TestRestoredKeysAreRebuiltAfterARecoveryWithBeforeOffset` and `TestBeforeOffsetKeepsAnUnappliedImportIDOfAKeptRecord`.
On real processes the rerun of the import appended 299 duplicates before the second fix, and none after it.
