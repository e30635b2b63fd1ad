# tsdb lost its split record, failed at the 63rd split, and misfiled a row

- **Found by:** an independent model tester of the importer.
- **Symptom:** With the default retention `--truncate-consumed`, or after 63 ascending splits, every replica exited. The first row of a
  file with a byte order mark went to another series.
- **Cause:** Ranges followed the default retention of the cluster. The name of a child grew by two characters per level, and was first
  used after the seal. The mark became a part of the series.
- **Fix:** Opening a range replaces the default by "keep all". The end of a name that is too long becomes a hash, which also opens a
  database that was stuck, and the children are created before the fence. A leading mark is skipped, and any other is an error.
  A command without the role `admin` leaves a default that truncates nothing; the first fix denied such a writer.
- **Test:** `tsdb.TestRangesIgnoreTheDefaultRetention`, `TestSplitsContinueBeyondTheLongestName` and
  `TestReadPointsSkipsTheByteOrderMark`.
