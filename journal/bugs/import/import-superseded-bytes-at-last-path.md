# A job reported superseded bytes as a duplicate at their last path

- **Found by:** an independent model tester of f24025f, which caused it.
- **Symptom:** A moved file was corrected at its former path. When its first bytes returned at the last path, `import --correct` reported `duplicate` and saved nothing.
- **Cause:** A match by last location did not look for a later correction.
- **Fix:** Such a file is a conflict, which `--correct` saves. With a new `id` it is ambiguous, and `import-status` reports `unknown`.
- **Limit:** An inode that was last reported with these bytes stays a duplicate, because the correction may be a new file at its former path.
- **Tests:** `sidelog.TestImportLocation`: `RevertedRenamed`, `RevertedSharedName` and `RevertedWithID`.
