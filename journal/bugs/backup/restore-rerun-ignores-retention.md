# A rerun of `restore` ignored its retention flags for finished groups

- **Found by** an independent model tester of the operator's tools.
- **Showed:** `restore` failed for some groups and advised `--keep-all`. That rerun exited with 0, but the groups of the first run kept `--max-age`, and later dropped their records.
- **Cause:** the check of a finished restore did not compare the retention.
- **Fix:** with retention flags, it fails for such a group and names `group set`. It does not set the retention, because a rerun must not undo an operator's later command.
- **Test:** `TestRerunWithAnotherRetentionFailsForAFinishedGroup`.
