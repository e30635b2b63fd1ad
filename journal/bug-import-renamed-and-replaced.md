# A renamed file is saved twice once it has a new inode (open)

- **Found by:** an independent model tester of the clients.
- **Symptom:** A renamed file was a `duplicate`. After an atomic replacement with equal bytes, the same command saved it again.
- **Cause:** The importer accepts a rename by the inode, and the group stores neither the new name nor the new path.
- **Fix:** None. The last run sees the same records and files as after the saved file was deleted and another one with equal bytes was added,
  which must be saved. Refusing either that file or the rename breaks a documented import. A fix has to store a key record for the new path,
  and the attempt below failed. An `id` avoids the bug.
- **Cost:** None.
- **Tests:** `sidelog.TestImportRerun/RenamedAndReplaced`, which is expected to fail.

## Failed attempt: d989145

It stored the new path and inode of each duplicate, so one record had several paths. An independent model tester of that change found
six regressions and one gap. Several saved a file twice, so it was reverted, with 89fb3c3 and 0ad90d1.

- Adding IDs to a renamed file and to a correction of its former name saved one of them again, because both had one origin offset.
- Corrections at two paths of one record superseded each other, and an identical rerun saved one twice.
- An identical rerun saved, or called changed, a copy that the previous run had reported as a duplicate.
- A `--remaining` manifest reported an ambiguous file as a duplicate: two files, one record, exit code 0.
- A stored former path hid the file's correction, and the advised `--correct` saved it twice.
- A row with a saved `sha256` stored the inode of an unread file, which was then saved twice.
- The gap: on full disks an import waited for its timeout and exited with 0 without storing the path, so the file was still saved twice.

The commit's model test never reused a path, which most of these histories do. Its seed 272 did show a form of the third find,
and 0ad90d1 eased the test around it instead of fixing the importer. The model test was removed with the mechanism.
