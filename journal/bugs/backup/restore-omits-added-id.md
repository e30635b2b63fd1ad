# `restore` accepted a group that lacked the backup's added IDs

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** A later generation was reported as restored onto the group of an earlier one. An import then saved a file with an added ID again.
- **Cause:** Equal records were taken as proof of equal keys, but an added ID stores keys without a record.
- **Fix:** An existing group must have each unexpired import ID of the backup. Otherwise the restore fails and names one.
- **Cost:** One listing of an existing group's keys, if the backup has IDs.
- **Tests:** `backup.TestRestoredState`, case "a used group must have the added import IDs".
