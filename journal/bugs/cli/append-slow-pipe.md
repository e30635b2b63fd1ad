# `append` failed if its input paused for 30 s

- **Found by:** an independent model tester of the clients.
- **Symptom:** A pipe that paused after 1 MiB failed with "does not lead group", although the manual says that slow input never times
  out. Nothing was saved.
- **Cause:** The leader ends an idle upload, and a pipe cannot be read again. The next attempt reached a follower, whose refusal replaced
  the cause.
- **Fix:** The command copies a pipe to an unlinked temporary file while it streams it. After an interrupted upload it reads the
  rest and sends the copy. Copying first was rejected: an endless input would be written out before any node refused it, and small appends
  would need a writable `TMPDIR`. `UploadStream` reports the first cause. Cost: temporary space for one record.
- **Test:** `sidelog.TestAppendFromPipeOutlastsInterruptedUpload`.
