# An early end left the `--remaining` manifest of the previous run

- **Found by:** an independent model tester of the importer.
- **Symptom:** After a kill during an S3 listing, or an unreadable manifest, importing the remaining manifest of the night before saved
  nothing and exited with 0.
- **Cause:** The manifest was first written after the listing, and its directory was never synced.
- **Fix:** The command first marks the old file as outdated, then writes the unexpanded entries, then the files. Deleting the old file
  was rejected, since a mistyped command would lose its rows. A listed directory omits the file itself.
  The mark is a last line with a random token, so that a run whose manifest is piped from that file can ignore its own.
- **Test:** `sidelog.TestImportRerun/RemainingOfListing` and `RemainingOfBadInput`.
