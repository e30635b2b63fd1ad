# Two listed files were duplicates of one record

- **Found by:** `TestImportModel`, once it reused paths.
- **Symptom:** A file with an ID was moved, and another file with equal bytes and no ID took its path. An import of both reported one offset twice, with exit code 0.
- **Cause:** One file found the record by its ID and the other by its source. `checkDistinctRecords` compared only files with IDs.
- **Fix:** It compares all saved files, and makes both ambiguous. With only one of them, a `--remaining` manifest would accept that one. An ID for the second file saves it.
- **Test:** `sidelog.TestImportLocation/SourceOfID`.
