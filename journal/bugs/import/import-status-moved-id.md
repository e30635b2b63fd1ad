# `import-status` reports a conflict for a moved file that an import calls a duplicate (open)

- **Found by:** a model developer, with the test of [an inherited ID](import-correction-inherits-id.md).
- **Symptom:** A file got an ID and was moved. Before any import listed its new path, another file at its former path was saved with `--correct`.
- **Cause:** `import-status` gives an added ID to the latest version of its file, and the leader to the version that was last listed with it.
- **Fix:** Not tried. Preferring the record of the inode would report superseded bytes as saved once the correction was listed with the ID.
- **Test:** `sidelog.TestImportCorrectionOrigin/StatusOfMovedID` is expected to fail.
