# A large state let a full follower fetch any number of keys

- **Found by** an independent model tester of the full-disk fixes.
- **Showed:** a group with 200 long cursor names took 100,000 keyed appends and a truncation. A follower with 1 MiB free spent its ballasts, and then completed no majority.
- **Cause:** a snapshot omits a state above 16 KiB, so `reserveSnapshotKeys` reads its key count as 0.
- **Fix:** from cluster version 4 on, the snapshot carries the count beside an omitted state. The bug stays open before that version.
- **Tests:** `TestFullFollowerRefusesTheSnapshotKeysOfALargeState`. `TestFullFollowersSpendTheirRoomBeforeClusterVersion4` is expected to fail.
