# Bug: a second recovery of a restored group lost the keys of retained records without a report

**Found by** an independent model tester of recoveries, on real processes. It still showed after 5a7b369.

**How it showed.** A restored group was recovered with `--before-offset 299`. Later its only survivor lost its tables. The second recovery reported
`missing_key_count` 0, and the rerun of the import appended 299 files again.

**Cause.** Restored keys are in the steps after the last record. `--before-offset` drops those entries and keeps their key records, which then cannot be rebuilt.
`observeGap` assumed that the entries hold the keys of every retained record, and ignored the gap.

**Fix.** In a restored or recovered group, every gap that no intact replica covers counts in `missing_key_count`. That is an upper bound, which includes the keys that an earlier recovery dropped with their records.

**Limit.** The keys are reported, not saved: no intact file holds them, so a rerun still appends those files. Appending the kept keys as entries in the first recovery would give them a second copy. That was not tried.

**Test.** `logmerge.TestMergeReportsAbsentKeysOfRetainedRecordsThatNoEntryHolds`.
