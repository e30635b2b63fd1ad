# A reused `upload_id` kept a truncated record's file for 10 minutes

- **Found by** a model reviewer, as a suspicion (SF-5).
- **Showed:** a second upload with the ID of an appended record was staged and not committed. After the truncation, the side file stayed.
- **Cause:** the staged upload pinned the record's payload on every replica until its commit timeout.
- **Fix:** a staged upload releases its pins 4 s after the payload has lost its last reference, as a download does. Its commit is then refused with `unavailable`.
- **Test:** `TestUncommittedUploadKeepsNoTruncatedFileOfItsID`.
