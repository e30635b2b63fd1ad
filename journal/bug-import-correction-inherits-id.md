# A correction at another file's former path is saved again with its own ID (open)

- **Found by:** `TestImportModel`, seed 158, which still fails.
- **Symptom:** A file got an ID and was moved. Another file took its path, and was saved with `--correct`. Adding an ID to that one saved it again.
- **Cause:** The correction is a version of the path's record, so it has that record's ID, and a changed ID is a new file.
- **Fix:** None. The test's history leaves the same evidence as a replaced and corrected file whose ID is then changed, which the manual saves again,
  apart from the moved file in the last list. In seed 158 the correction's own list has the moved file, so the importer could omit `original_offset`. That was not tried.
- **Test:** `sidelog.TestImportLocation/CorrectedSourceOfID`, which is expected to fail.
