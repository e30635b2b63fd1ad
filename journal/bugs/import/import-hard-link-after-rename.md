# A renamed file was saved again once it had a hard link and an `id`

- **Found by** an independent model tester of clients and connectors.
- **Showed:** a job saved `part-0.new`, and reported it as a duplicate under `part-0.sst`. After `ln part-0.sst backup.sst`, a row with an added `id` saved it again.
- **Cause:** `isFurtherLink` and `wasMovedFrom` judged a file with several links without looking at the record's last location.
- **Fix:** a file with both the path and the inode of that location is the record's file (`isLastReportedLink`). If the saved source is a link to it again, it still counts as a further link.
- **Test:** `TestImportLocation/LinkedAfterRename`.
