# The remaining manifest of an absent directory gave false conflicts

- **Found by:** an independent model tester of the importer.
- **Symptom:** With `m0/p` saved and `m1` absent, importing the remaining manifest refused `m1/p` and `m2/p` as changed.
- **Cause:** The files of `m1` were unknown when the manifest was written, so nothing told the later run that they are a part of a list.
- **Fix:** The column `partial` marks such a row, and the files below it get a `copy`. Listing the saved rows again was rejected, because
  their sources may be deleted. A file with the name and bytes of a saved one is still ambiguous, and needs the full list.
  The manifest also carries `--include-hidden`, without which the hidden files of such a directory were skipped.
- **Later:** that left the usual `_SUCCESS` of each directory ambiguous. The column `saved_offsets` replaces `partial`: a record at
  one of those offsets belongs to another listed file, so the file takes the next `copy`.
- **Test:** `sidelog.TestImportRerun/RemainingOfDirectory`.
