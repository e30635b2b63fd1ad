# The printed advice drops the rollback of a moved file

- **Found by** a reviewer who ran the printed commands, on real processes.
- **Showed:** a job has saved A and then B for `night/p`. `old/p` with A is refused, as intended. The advice was `--assume-saved=old/p`, which
  reported a duplicate of offset 0 and exited with 0, also with `--correct`. The log still ended with B.
- **Cause:** `AssumeSaved` took any record with the row's bytes, and only `--skip-ambiguous` required a current one. The process test typed
  `--correct=old/p@1` by hand, and the model chose its overrides from the oracle, so neither followed the advice.
- **Fix:** in a job, no assumption pairs a row with a superseded version. Such a row may be a next version: its refusal names the current one, and the
  advice is `PATH@OFFSET` if one file fits by its name or else by those bytes. A row that `@OFFSET` matches skips step 4, because
  another file with its bytes would otherwise refuse the advised command, and the next advice would pair the row with that file.
- **Also found**, once the model followed the advice: it offered the offset of a file that another row matched, so the command failed with "both match".
  With 40,000 histories it also showed that an empty file, paired with a version that the same list corrects, would be saved by the rerun. It is now saved at once.
- **A second form** needs no move: `q` is corrected to the bytes of the unlisted `p`, and the advice, `--assume-saved=q`, paired it with `p`.
  `--skip-ambiguous` did the same for equal names. No assumption now pairs a matched correction, and its advice is `--assume-new`.
- **A third form** has no job ID: a file changes back to earlier bytes in place. `--assume-saved` still pairs it with that version, as the released
  `--skip-ambiguous` does, but the advice is `--assume-new`.
- **Cost:** a job's list cannot hold a copy of a superseded version without saving it again. If that list makes the correction, only its rerun is refused.
- **Rejected:** allowing the pair if another row has the current version. That keeps such lists working, but "saved" would have two meanings in a job.
- **Tests:** `importer.TestSupersededVersionIsNotSaved`, `followAdvice` in `TestRandomHistories`, and `TestOverrides/CorrectionAfterRollbackFromMovedFile`
  and `AdviceSavesRollbacksOfMovedFiles` in `test/import`.
