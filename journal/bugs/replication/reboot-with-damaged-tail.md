# Open bug: after a reboot, an unacknowledged entry without an intact copy can leave its group without a leader

**Found by** an independent model tester of the core, on real processes of bb1140e.

**How it shows.** Only the leader A has stored a sideloaded entry. Its file is deleted, and A, B and C reboot without `--stamp-dir`. The group elects no leader. Nothing is lost.

**Cause.** B and C may be old images, so they vote only for a log as new as A's (`updateBound`). A cannot supply its entry, so it does not campaign (`canCampaign`).

**Why it has no fix.** After a plain restart, B and C elect one of themselves, because their logs prove that no majority has stored the entry. After a reboot they prove nothing:

1. B never stored the entry, and no client got an acknowledgement.
2. B stored it and any later entries of A, and they were acknowledged. A crashed before it saved the commit index or B's sync position. B came back from an earlier image.

All three disks hold the same bytes in both runs, so every rule acts alike in them, also once all voters have answered that they lack the payload.

| Rule | Result |
|---|---|
| Drop the entry | In run 2, acknowledged records vanish without an error and their offsets are used again, including the later ones that are intact on A. B's current disk may still return. |
| Commit it as damaged | In run 1, the client's retry is acknowledged as a duplicate of a record that no node has, and readers stop at it. |
| Wait | Run 1 has no leader until the operator acts. |

Only waiting gives no wrong answer. Syncing the leader's commit index before each acknowledgement would separate the runs unless A is rolled back too, but adds a second
sequential commit to every append; it was not built. `--stamp-dir` already stores that evidence.

**Ways out.** Remove `"is_copy"` from `store.json` on B and C, or run `recover group` with `--before-offset`.

**Test.** Expected to fail: `node.TestRebootedGroupElectsWithoutTheOnlyCopyOfItsLastSideFile`. It also checks the first way out.
