# A rename combined with a correction causes a false conflict

- **Found by:** the model test of d989145.
- **Symptom:** A file was renamed to another saved file's name and corrected alone; the other file had then "changed".
  So had a file with an ID that was corrected by a list without IDs and then renamed.
- **Cause:** The first correction supersedes the name's latest record, not its inode's. For the second, the leader does not follow the ID's record to its correction.
- **Fix:** A conflict also reports the record of the file's inode. If that has other bytes, the correction supersedes it, and the leader marks the name as shared.
  The leader and `import-status` follow the record of an ID to its latest correction. Both parts come from d989145, without its [stored paths](import-renamed-and-replaced.md).
- **Tests:** `sidelog.TestImportRerun/CorrectedRenamedFile` and `CorrectedWithoutID`, and `TestImportModel`.
