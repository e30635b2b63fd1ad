# `--correct` reported superseded bytes with their former inode as a duplicate

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** A saved file was moved aside and corrected. `--correct` for the moved original exited with 0, and the correction stayed the latest record.
- **Cause:** A moved file with its saved inode is a duplicate, because the correction may be a new file at its former path. `--correct` applied only to a conflict.
- **Fix:** The check reports `superseded_by_offset`, and `--correct` saves such a file. Without `--correct` it stays a duplicate.
- **Tests:** `sidelog.TestImportCorrectionOrigin`: `FormerInode` and `FormerInodeShared`.
