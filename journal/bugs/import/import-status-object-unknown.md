# `import-status` never confirmed an object whose row gained a `sha256`

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** The row of a saved, readable `s3://` object stayed `unknown`, and `--wait` failed at its timeout.
- **Cause:** Only the listing of a prefix supplied an object's version, and an object without one counted as absent.
- **Fix:** If the record lacks the manifest's `size` or `sha256`, the command loads the S3 configuration and reads the object.
- **Cost:** For such a row, one `HEAD` request in each scan and one download of each version.
- **Tests:** `sidelog.TestImportJob/StatusOfObject`.
