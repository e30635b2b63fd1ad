# `--dry-run --create` passed corrupt files

- **Found by:** an independent model tester of the importer.
- **Symptom:** For a group that did not exist yet, corrupt, short and absent files with a `sha256` were `missing`, with exit code 0.
- **Cause:** Such files are inspected only after the group has not found their SHA-256, and that request failed.
- **Fix:** They are inspected and hashed when the group is not found. A nonzero epoch, which a new group refuses, is reported too.
- **Test:** `sidelog.TestImportRerun/DryRunOfMissingGroups`.
