# An equal file of another host counted as moved

- **Found by:** a model review of the project's journal and history.
- **Symptom:** After an HTTP importer, or the release e5d310c, had saved `h1/_SUCCESS`, an equal `h2/_SUCCESS` on a machine without `h1`
  was skipped with a note and exit code 0.
- **Cause:** For a record without a fingerprint, a missing former path was taken for a move.
- **Fix:** Such a file is ambiguous. Cost: a directory that e5d310c imported, and that was moved since, needs `--skip-ambiguous`; the
  test of the rolling upgrade now requires that.
- **Test:** `sidelog.TestImportRerun/NoFingerprint`.
