# A rename combined with a correction causes a false conflict (open)

- **Found by:** the model test of d989145.
- **Symptom:** A file was renamed to another saved file's name and corrected alone; the other file had then "changed".
  So had a file with an ID that was corrected by a list without IDs and then renamed.
- **Cause:** The first correction supersedes the name's latest record, not its inode's. For the second, the leader does not follow the ID's record to its correction.
- **Fix:** None. d989145 fixed both and [was reverted](bug-import-renamed-and-replaced.md). These parts have not been tested alone.
- **Tests:** `sidelog.TestImportRerun/CorrectedRenamedFile` and `CorrectedWithoutID`, which are expected to fail.
