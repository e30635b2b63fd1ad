# A resume succeeds although a restore has removed the omitted files

- **Found by** a reviewer, on real processes.
- **Showed:** A and B are saved, and `--remaining` lists C and D. After a restore to the empty group, that manifest exits with 0 and the log is CD.
- **Cause:** `saved_offsets` only explained records. Nothing checked that they exist.
- **Fix:** the check refuses a group whose next offset is not above all of `saved_offsets`. It needs no further request.
- **Limit**, in the manual: later records can take those offsets, and the manifest has no row of a complete group. Telling those apart needs the
  digests of the omitted files, which is the full list.
- **Test:** `TestRemaining/AfterLossOfOmittedRecord` in `test/import`.
