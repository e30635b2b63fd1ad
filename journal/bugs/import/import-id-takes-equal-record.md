# An ID took the record of an equal file

- **Found by:** `TestImportModel`, seed 668.
- **Symptom:** Without a job ID, a file with an ID was moved to the former path of an equal file. It was reported at that file's offset, and its ID was stored for that record.
- **Cause:** Without a job ID the record of the source decided, because it may be a later version.
- **Fix:** If both records have the same bytes and different sources, the ID's own decides.
- **Test:** `sidelog.TestImportLocation/IDAtOtherSource`.
