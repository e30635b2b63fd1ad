# `examples/tsdb` takes a pipe for a file that its job saved as `0` to `255` (open)

- **Found by** an independent model reviewer of b0af4ccd, whose regression it is.
- **Symptom:** After `import --job-id job dir/7`, a pipe of that job with equal rows was a duplicate, with exit code 0. With other rows it was
  saved only in the ranges where `7` had none, and the command failed.
- **Cause:** `resolveName` accepts any descriptor's number as the pipe's name.
- **Not fixed:** A record of release 9e0eb49 does not say whether it came from a pipe. b0af4ccd stays, because
  [its bug](tsdb-stdin-rollback.md) doubled rows silently with ordinary names.
- **Test:** `TestPipeIsSavedAfterAFileWithANumericName`, expected to fail.
