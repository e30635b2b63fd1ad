# `append --lines --key K` took the record with the key `K:1` for its first line

- **Found by:** two independent model testers, of the clients and of the importer.
- **Symptom:** With equal bytes the first line was reported as saved and never appended. With other bytes the first run failed as "the
  input has changed".
- **Cause:** Every new stream looked for the keys `K:n` that lines had below cluster version 2, whoever had written them.
- **Fix:** `LookupKey` says whether a key was stored at version 2 or later, and a run continues from line keys only if its first key is
  older. The command no longer writes such keys, because one that crossed the activation would look like a single record and be appended
  twice. Cost: at cluster version 1 it waits for the activation. A run that the command of 99022a9 began at a later version must be
  finished with that command.
- **Test:** `sidelog.TestAppendLinesResumes/RecordKeys`. `TestStoppedClusterOfFirstReleaseOpensAndResumesItsJobs` covers the continuation.
