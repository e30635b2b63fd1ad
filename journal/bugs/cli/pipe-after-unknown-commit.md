# `append` from a pipe gave up after a commit with an unknown outcome

- **Found by** a model reviewer, as a suspicion.
- **Showed:** all nodes were killed during the commit, and restarted. The command failed with an unknown outcome, although it had a copy of its input.
- **Cause:** the copy went out as a second upload with another producer sequence, which is safe only after a refusal.
- **Fix:** `UploadStream` takes the copy for its own retries. The same case now appends once. A stream without a copy still reports the unknown outcome,
  which is true: the old commit may yet arrive, and the bytes are gone.
- **Test:** `TestCopiedStreamIsSentAgainAfterAnUnknownCommit`.
