# `import-status` confirmed a correction that was never imported

- **Found by:** an independent model tester of the clients.
- **Symptom:** A file was saved without a `sha256`. On a host without the source, `--wait` succeeded for a manifest with the SHA-256 of other bytes.
- **Cause:** The manifest's SHA-256 was ignored if the record had none. So was its size, which an HTTP importer does not store.
- **Fix:** The source is read, and compared with both the record and the manifest. Without a source, the file is `unknown`.
- **Cost:** One read of each such file. A host without the source no longer confirms such a row, even if its bytes are saved.
- **Tests:** `sidelog.TestImportJob/StatusOfDigest` and `StatusOfSize`.
