# `restore` refused a recovered group that had only pruned keys

**Found by** a model developer, from a list of suspected bugs.

**How it showed.** By reading, and in a unit test: the rerun of an interrupted restore asked to delete a recovered group, if that had pruned expired or surplus keys of its backup.

**Cause.** `checkRecoveredKeys` compared all keys.

**Fix.** It leaves out those that are past their lifetime by the client's clock, or precede 250,000 unpinned ones.

**Test.** `backup.TestKeyComparisonIgnoresOnlyPrunableKeys`.
