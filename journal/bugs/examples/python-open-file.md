# The Python importer saved a file that was still being written

- **Found by:** an independent model tester.
- **Symptom:** It saved the bytes that an open file had so far, with exit code 0.
- **Cause:** It checked neither for a writer nor for a change.
- **Fix:** It copies the file, and refuses it if it changed meanwhile or Linux reports a writer. Cost: a temporary copy of one file, and
  `--allow-open` on a network file system that grants no lease.
- **Test:** The end of `python.TestEveryRecordArrivesOnceThroughNodeFailures`.
