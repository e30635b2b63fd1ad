# The correction of a moved file put another file of its name in conflict

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** `m0/part` was moved, edited and corrected in a list of its own. The full list then failed, because the unchanged `m1/part` had "changed".
- **Cause:** The conflict named the latest record of the name, and the correction stored that as its `original_offset`.
- **Fix:** From cluster version 4 on, a record stores `shares_name`, and a correction inherits it. A correction supersedes
  such a record only if it has the same source or inode.
  An earlier record does not say whether its name is shared, and assuming so would report a superseded version as a duplicate. The importer
  therefore lists the group's keys, and counts the job's files of that name.
- **Cost:** Two bytes in each such record. One scan of the keys for a correction from another path, if the name's latest record is from before version 4 or a correction.
- **Tests:** `sidelog.TestImportRerun/CorrectedMovedFile` and `TestImportCorrectsMovedFileOfClusterVersion3`.
