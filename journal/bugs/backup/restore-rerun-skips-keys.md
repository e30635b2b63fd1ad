# Bug: after a recovery, a rerun of `restore` brought back records without their keys

**Found by** an independent model tester of recoveries, on real processes of bb1140e and later.

**How it showed.** Two of three nodes were lost seconds after a restore of 300 imported files. `recover group --before-offset 299` left the restore unfinished.
Its rerun succeeded, and the rerun of the import appended the last file again.

**Cause.** The checkpoint covered the key steps, but not the last step. The recovery dropped the keys of the cut record and kept `KeyCount`, by which `planRestore` ignores repeated steps.

**Fix.** Before it finishes a recovered group, `restore` compares a checksum of the group's keys with the backup's. If they differ it fails, and the group stays unfinished:
it must be deleted and restored again. A recovered group that has all keys resumes.

**Cost.** One more request per restored group.

**Not tried.** Resetting `KeyCount` in the recovery would let the rerun succeed, but the kept key steps would then disagree with the sequences in a later recovery.

**Test.** `backup.TestRestoreOfARecoveredGroupFinishesOnlyWithAllKeys`.
