# A concurrent run reported an unchanged file with an ID as changed

- **Found by:** an independent model tester, in 2 of 241 histories. A variant of the model test of d989145, with IDs that equal file names, repeated it in 1 of 300.
- **Symptom:** Of several identical imports, one saved a file and another said that it "has changed", at the offset of those very bytes.
- **Cause:** The ID was also the name of an equal, listed file, so the second check had copy index 1. The other run had meanwhile saved the file
  with index 0, and the leader accepted the record of an ID only with the same index.
- **Fix:** The leader accepts the latest record of an ID with the same bytes, whatever the copy index. An ID stands for one file, so the index tells nothing apart.
- **Test:** `client.TestImportBesideOtherRun/IDEqualsName`.
