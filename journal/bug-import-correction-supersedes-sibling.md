# The correction of a moved file put another file of its name in conflict

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** `m0/part` was moved, edited and corrected in a list of its own. The full list then failed, because the unchanged `m1/part` had "changed".
- **Cause:** The conflict named the latest record of the name, and the correction stored that as its `original_offset`.
- **Fix:** From cluster version 4 on, a record stores `shares_name`, and a correction inherits it. A correction supersedes
  such a record only if it has the same source or inode.
- **Cost:** Two bytes in each such record.
- **Not fixed:** An earlier record does not say whether its name is shared. Treating it as shared would report a superseded version as a duplicate.
- **Tests:** `sidelog.TestImportRerun/CorrectedMovedFile`. `TestImportCorrectsMovedFileOfClusterVersion3` expects the remaining failure.
