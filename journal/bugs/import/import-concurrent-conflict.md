# A second run of a job reported unchanged files as conflicts

- **Found by:** an independent model tester of the importer.
- **Symptom:** While one run was saving 200 files of one name, another refused up to 180 as changed, and advised `--correct`.
- **Cause:** Only the hashed files were looked up again, so old "missing" answers preceded new "saved" ones, which looks like an edited
  list.
- **Fix:** If the files of a name do not look like a rerun and some have no digest, those are hashed and all are looked up in one pass,
  last file first.
- **Test:** `client.TestImportBesideOtherRun/BetweenChecks`.
