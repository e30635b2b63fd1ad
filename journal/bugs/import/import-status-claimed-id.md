# `import-status` called a saved file with an ID missing

- **Found by:** a model developer, in the output of `TestImportModel`, seed 1254.
- **Symptom:** A file with an ID was moved, and an earlier row without an ID had its former path. The moved file was `missing`.
- **Cause:** The earlier row claimed the record, and only unclaimed records made a file `unknown`.
- **Fix:** A file whose ID has a record is never `missing`.
- **Test:** `sidelog.TestImportLocation/SourceOfID`.
