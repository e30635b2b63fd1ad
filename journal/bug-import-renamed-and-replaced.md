# A renamed file is saved twice once it has a new inode (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** A renamed file was a `duplicate`. After an atomic replacement with equal bytes, the same command saved it again.
- **Cause:** The importer accepts a rename by the inode, and the group stores neither the new name nor the new path.
- **Fix:** None. The last run sees the same records and files as after the saved file was deleted and another one with equal bytes was added,
  which must be saved. Refusing either that file or the rename breaks a documented import. A fix has to store a key record for the new path,
  and new stored values were out of scope. An `id` avoids the bug.
- **Cost:** None.
- **Tests:** `sidelog.TestImportRerun/RenamedAndReplaced`, which is expected to fail.
