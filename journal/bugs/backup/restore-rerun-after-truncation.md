# A rerun of `restore` took any truncation for that of the retention

**Found by** an independent model tester of the operator's tools.

**How it showed.** A restored group with `--max-age 1000h` was emptied by `truncate`. A second `restore` succeeded, reported 100 records and blamed the retention.

**Cause.** The check of a finished restore accepted any first offset if the group had a truncating policy.

**Fix.** It computes what the current policy drops of the saved records, with the group's current size, cursors and snapshot, and fails if more are missing.

**Cost.** A rerun also fails if the retention did drop them and that is no longer provable: a cursor or the policy has changed, or the client's clock is behind.
The sizes of later dropped records [come from the leader](restore-rerun-false-failure.md). It reads the saved segments of the dropped records.

**Test.** `backup.TestRerunAcceptsOnlyTheTruncationOfTheRetention`.
