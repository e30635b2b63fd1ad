# `restore` refused a recovered group that had only pruned stream history

- **Found by:** an independent model tester of recovery.
- **Symptom:** With a stream and 64,000 imported files, the rerun of an interrupted restore asked to delete the recovered group.
- **Cause:** A node prunes the runs and former states of a stream after 7 days or 250,000 keys of any class. `compareKeys` lacked that rule.
- **Fix:** It applies the rule. The latest state of a stream is still compared.
- **Test:** `backup.TestKeyComparisonIgnoresOnlyPrunableKeys`.
