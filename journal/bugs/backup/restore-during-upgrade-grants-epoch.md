# A restore that stopped with `upgrade_required` let a fence repeat a saved epoch

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** A restore into a cluster that was being upgraded stopped at the keys. After the upgrade, `group fence` was granted the saved
  epoch 1 again. The rerun exited with 0, and the fenced writer appended beside the new one.
- **Cause:** The epoch followed the keys. A restore becomes exclusive only by a step at cluster version 4.
- **Fix:** The cursors, the epoch and the seal precede the keys.
- **Cost,** found by an independent model reviewer: if `recover group --before-offset` drops records between the settings and the keys, the rerun cannot append them.
  Its error now says to delete the group and restore again (`TestRerunExplainsAGroupWithSettingsButWithoutRecords`).
- **Still open:** A restore that is interrupted among its records before version 4 accepts fences until its rerun. Version 3 cannot store that
  a restore sends its ID, and refusing all commands without one would stop the `restore` of release 9e0eb49.
- **Tests:** `backup.TestRestoreThatStopsAtItsKeysHasTheSavedEpoch`; `node.TestRestoreFromBeforeTheUpgradeRefusesOtherCommands`, expected to fail.
