# A restore during an upgrade halted the replicas of the previous release

**Found by** an independent model tester of the operator's tools.

**How it showed.** A backup of cluster version 4 held the location of a moved import file. Its restore through the only upgraded node succeeded, and halted
both other replicas. After that node went back, the group was unreadable.

**Cause.** The leader removed the fields of version 4 only from a key's `import_file`. `import_location` and `attempt_hash` reached the log, and at
cluster version 2 so did the fields of version 3.

**Fix.** The leader refuses a key with `upgrade_required` until the cluster version can store it whole, as a leader of an earlier release does. A rerun after the upgrade finishes the restore.

**Rejected.** Removing the other fields too. That silently loses the locations, fingerprints and original offsets by which an import finds a saved file, so the existing removal is gone.

**Cost.** A group with import records of a later cluster version refuses appends until that rerun. Its records are readable.

**The rest of a restore.** Appends, stream runs, cursors, skips, seals, retentions and revocations get no field of version 4 from a backup. The leader adds its own only at that version.

**Test.** `node.TestRestoredKeyWaitsForItsClusterVersion`.
