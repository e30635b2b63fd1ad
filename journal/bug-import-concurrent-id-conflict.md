# A concurrent run reported an unchanged file with an ID as changed (open)

- **Found by:** an independent model tester, in 2 of 241 histories. A variant of the model test of d989145, with IDs that equal file names, repeated it in 1 of 300.
- **Symptom:** Of several identical imports, one saved a file and another said that it "has changed", at the offset of those very bytes.
- **Cause:** The ID was also the name of an equal, listed file, so the second check had copy index 1. The other run had meanwhile saved the file
  with index 0, and the leader accepted the record of an ID only with the same index.
- **Fix:** None. 89fb3c3 accepted the latest record of an ID with the same bytes, whatever the copy index. It was reverted
  [with d989145](bug-import-renamed-and-replaced.md). No regression was traced to it, but it has not been tested alone.
- **Test:** `client.TestImportBesideOtherRun/IDEqualsName`, which is expected to fail.
