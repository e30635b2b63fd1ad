# The first backup after a recovery can refuse a group that has lost nothing

**Found by** an independent model tester of backups.

**How it shows.** A group is recovered and then deleted, or restored without retained records and then recovered. Each later backup fails until `--accept-replaced`.

**Cause.** A recovered catalog does not record whether a deleted group was intact or lost. A recovery forgets the group's restore, which would vouch for records that it may have lost.

**Open.** No fix was built. Both cases need more stored history, and a false acceptance would cost a last copy.

**Test.** `sidelog.TestBackupAcceptsGroupsThatChangedAroundARecovery` is expected to fail.
