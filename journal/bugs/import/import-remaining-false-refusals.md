# A remaining manifest refused files that the full manifest saves

- **Found by** an independent tester of the clients. Release 9e0eb49 has both cases.
- **Showed:** a file that could not be listed, `day2/_SUCCESS`, was later ambiguous because of a saved, equal `_SUCCESS`. In a job that lists `c/q` with an ID,
  an absent `b/` and `c/`, the late `b/q` "may have changed".
- **Cause:** the remaining manifest omits the saved rows that explain those records, and neither check consulted `saved_offsets`.
- **Fix:** a file without an ID drops an alias that finds a record at its `saved_offsets`. A record with an ID at the `saved_offsets` of a file of the same name does not count in `isRerun`.
- **Tests:** `sidelog.TestImportJob`: `RemainingAlias`, `RemainingUnlisted` and `RemainingTwoRows`.
