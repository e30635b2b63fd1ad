# A correction at another file's former path was saved again with its own ID

- **Found by:** `TestImportModel`, seed 158.
- **Symptom:** A file got an ID and was moved. Another file took its path, and was saved with `--correct`. Adding an ID to that one saved it again.
- **Cause:** The correction was a version of the path's record, so it had that record's ID, and a changed ID is a new file.
- **Fix:** If the moved file is in the correction's list or at its last path, the correction [is no version of it](import-corrections-supersede-each-other.md),
  and takes its own ID. Otherwise the evidence equals that of a corrected file whose ID is then changed, so the file is ambiguous,
  and `unknown` in `import-status`. It cannot be a duplicate, because a group stores one added ID for each original offset.
- **Cost:** To change the ID of such a correction, list it with the former ID once.
- **Tests:** `sidelog.TestImportLocation/CorrectedSourceOfID` and `TestImportCorrectionOrigin/RotatedWithID`.
