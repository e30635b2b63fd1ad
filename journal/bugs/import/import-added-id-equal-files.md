# Adding IDs saved one of two equal, moved files again

- **Found by:** an independent model reviewer of the import fixes.
- **Symptom:** Two files with equal names and bytes were saved and moved. Once the first had an ID, adding one to the second saved it again.
- **Cause:** An alias was looked up only with copy index 0, whose record another ID hides. Three other steps also took one record for all
  of a name: the check without a digest, the client's removal of an alias that another listed file has, and an ID equal to the name,
  whose key replaced that of copy 0.
- **Fix:** The leader takes the copy with the file's inode, or else the first one without another ID. The client asks for the copies that
  no listed file has before it removes an alias. An ID replaces no other file's key, and is found by its name record.
- **Cost:** In a request, two key lookups for each equal file that has another ID, and further checks for a new file that equals a listed one.
- **Tests:** `sidelog.TestImportJob/EqualFileIDs`, `UnlistedCopyID` and `IDOfEqualName`.
