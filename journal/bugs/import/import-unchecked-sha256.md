# Nodes stored a SHA-256 that they had not checked

- **Found by:** a model review of the project's journal and history.
- **Symptom:** A faulty importer could store other bytes under the size and SHA-256 of a file. Every later run of that job then took the
  file for saved without reading it.
- **Cause:** The check was left to the importer, to save the CPU time of the leader.
- **Fix:** The leader hashes each file that has a SHA-256 while it receives it, and reads staged bytes again if a retry reuses them.
  Cost: one more SHA-256 pass in series with the upload, for those files only. `openssl speed` gives 1.6 GB/s per core; the effect on the
  import rate was not measured.
- **Test:** `node.TestImportMustHaveItsSizeAndSHA256`.
