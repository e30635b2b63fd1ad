# A rerun saved a file that `--skip-ambiguous` had accepted

- **Found by:** `TestImportModel`, seed 713.
- **Symptom:** A new file with an ID had the bytes of another file's superseded version. One run called it a duplicate, and an identical one saved it.
- **Cause:** The first run also stored an ID for the other file, which hides all versions of that file from other IDs.
- **Fix:** `--skip-ambiguous` refuses such a file. Saving it in the same run would need the other ID to be stored first, whatever the order of the list.
- **Test:** `sidelog.TestImportLocation/RecordOfOtherID`.
