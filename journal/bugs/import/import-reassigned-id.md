# A correction with the ID of another listed file makes a rerun fail (open)

- **Found by:** a model developer's fuzzer, which compares two builds and repeats each successful import.
- **Symptom:** `p` was saved with an ID. A list has `p` without it, and a correction `q` with it. The first run reports `p` as a duplicate.
  An identical rerun puts `p` in conflict, or saves it once more if its row is a correction too.
- **Cause:** The correction supersedes the record of `p` after the check of `p`.
- **Fix:** Not tried. Omitting `original_offset`, as for [other corrections](import-corrections-supersede-each-other.md), would break the link between the versions of an added ID.
- **Test:** `sidelog.TestImportCorrectionOrigin/ReassignedID` is expected to fail.
