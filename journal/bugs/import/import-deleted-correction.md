# A saved correction could not be deleted

- **Found by:** an independent model tester of the clients.
- **Symptom:** A rerun of a row with `sha256` and `correction` failed with "no such file", and sent nothing.
- **Cause:** Every correction was read before the first query.
- **Fix:** The query comes first. A correction whose SHA-256 is saved is read only if it exists and is not the saved version,
  so an outdated `sha256` still cannot hide corrected bytes.
- **Cost:** A missing correction with a `sha256` is reported only once its group answers.
- **Tests:** `sidelog.TestImportJob/DeletedCorrection`.
