# `--remaining` changed a job ID that contains CR

- **Found by:** an independent model tester of the importer.
- **Symptom:** With a job ID from a CRLF file, importing the remaining manifest after a kill saved 5 of 20 files twice.
- **Cause:** The parser replaced CR by LF in quoted fields too, and so also changed paths and IDs.
- **Fix:** Only line breaks outside quotes are normalized. Refusing such job IDs would have stranded running jobs, and left paths and IDs
  wrong.
- **Test:** `cli.TestRemainingManifestKeepsEveryField`.
