# A backup continued a reduced generation

- **Found by** an independent model tester of the backup fixes. It was a regression of 8400e53.
- **Showed:** after `prune` had reduced the latest generation, `backup` accepted a shortened group, and the next `prune` removed its last copy.
- **Cause:** the run took the newest manifest as the previous one. A reduced manifest lacks the other groups, so they were neither compared nor kept.
- **Fix:** the run passes over reduced manifests.
- **Test:** `TestBackupDoesNotContinueAReducedGeneration`.
