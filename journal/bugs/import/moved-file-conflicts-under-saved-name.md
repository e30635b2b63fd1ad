# A moved file is in conflict if its new name or path has a record with other bytes

**Found by** the random histories of an independent model reviewer of importer fixes.

**How it showed.** `n/s/p` was saved under the name `p`, edited, and corrected under the name `s/p` by an import of `n`. After a move to `n/p`
it was in conflict with the record that it had superseded, and `--correct` saved its bytes again (IMP-1).
A saved file that moves to the source path of a record with other bytes behaves alike.

**Cause**, inferred from the error. Two rows of the table in docs/applications/import.md apply: other bytes under a saved name are a conflict, and a moved file is a duplicate.
The conflict takes precedence, although the file has its own record.

**Open.** No fix was tried, because no time was left for its review.

**Test.** `TestImportKnownIssuesOfMovedFiles/CorrectionUnderSavedName` in `cmd/sidelog`, expected to fail.
