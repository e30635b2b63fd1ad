# A correction back to the original bytes was a duplicate

- **Found by:** an independent model tester.
- **Symptom:** After `v1/p` was saved and `v2/p` corrected it, `--correct v1/p` reported a duplicate, and the latest record kept the
  bytes of `v2`.
- **Cause:** The latest record of the source decided alone, and a correction from another source does not replace that record.
- **Fix:** The leader also looks at the latest record of the name. If that is a correction that may supersede the record of the source,
  the file is in conflict with it, which `--correct` resolves.
- **Regression:** that rule took the correction of a sibling with the same name for this file's, as an independent model reviewer
  showed. It is replaced: from cluster version 4 on a correction names the first record of its file, and the group keys it by that offset
  (`TestImportRerun/CorrectedSibling`).
- **Test:** `sidelog.TestImportRerun/CorrectedElsewhere`.
