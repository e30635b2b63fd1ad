# An invalid flag left the previous `--remaining` file valid

- **Found by:** an independent model tester of the clients.
- **Symptom:** After `import --replicas 4 --remaining left.csv` failed, importing the previous run's empty `left.csv` succeeded.
- **Cause:** The file was marked only after the flags and the environment had been parsed and validated.
- **Fix:** The mark precedes the validation. After a parse error, the arguments are parsed again, past the errors, to find the file.
  A dry run, and a run whose `--manifest` is that file, leave it unchanged.
- **Cost:** A misspelled `--manifest` flag marks the file too. Its rows stay.
- **Tests:** `sidelog.TestImportRerun/RemainingOfBadFlag`.
