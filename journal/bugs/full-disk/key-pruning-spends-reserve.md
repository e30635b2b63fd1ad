# Key pruning spent the reserve of a full disk

**Found by** an independent model tester of the core.

**How it showed.** One group had 640,000 keys, and another program took each free block of three 640 MiB volumes. The idle nodes spent
their ballasts down to 2.7 MB. A truncation then timed out, or did not free its side files.

**Cause.** The pruner committed two deletions for each key at any space level. They free space only after a compaction.

**Fix.** The pruner checks `Account.HasBackgroundRoom` before each scan and each commit. It defers the group to its next step while the file
system has less than a quarter unit free, or the reserve is low. Waiting at `SpaceExhausted` was rejected: the cap and catch-up reach that
level too, and the keys of a node that they fill would never expire. In the same run, the ballasts then stayed constant from the first
measurement on the full volumes, and the truncation freed the files.

**Cost.** On such a file system, keys outlive their limits until a truncation, a deletion or the operator frees space.

**Other background writers**, from reading: the build of the key index and the trimmer check the space. The list of damaged groups is saved
only when it changes.

**Tests.** `TestKeyPruningWaitsAtZeroFreeBytes`, `TestKeyPruningContinuesOnAnExhaustedNode`.
