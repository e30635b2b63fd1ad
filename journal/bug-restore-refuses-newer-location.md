# `restore` failed for an intact group with a newer import location

- **Found by:** an independent model tester of f24025f, which caused it.
- **Symptom:** After a backup, a rerun of an import stored a new location. `restore` then reported that the group lacks the backup's location.
- **Cause:** `compareImportIDs` required equal locations, although a location is mutable.
- **Fix:** It accepts a location with a higher key sequence than the backup's.
- **Test:** `sidelog.TestImportLocation/NewerThanBackup`.
