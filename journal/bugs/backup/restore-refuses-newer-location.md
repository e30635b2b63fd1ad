# `restore` failed for an intact group with a newer import location

- **Found by:** an independent model tester of f24025f, which caused it.
- **Symptom:** After a backup, a rerun of an import stored a new location. `restore` then reported that the group lacks the backup's location.
- **Cause:** `compareImportIDs` required equal locations, although a location is mutable.
- **Fix:** It accepts a location with a higher key sequence than the backup's.
- **Test:** `sidelog.TestImportLocation/NewerThanBackup`.

An independent model reviewer noticed that a restore renumbers sequences, so those of two groups have no order. `restore` accepted a group with an older location, and could refuse one
with a newer. A location is now later if its key's unexpired records start with those of the backup: `backup.TestRestoredState`.
