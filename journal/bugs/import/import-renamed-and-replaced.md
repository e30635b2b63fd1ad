# A renamed file is saved twice once it has a new inode

- **Found by:** an independent model tester of the clients.
- **Symptom:** A renamed file was a `duplicate`. After an atomic replacement with equal bytes, the same command saved it again.
- **Cause:** The importer accepts a rename by the inode, and the group stores neither the new name nor the new path.
- **Fix:** From cluster version 4 on, each record has one last location, a path and an inode, which an import stores before it reports a duplicate.
  Unlike in the attempt below, locations have their own keys, a new one invalidates the former, and the leader never answers "saved" because of one.
  It only names the record, and the importer applies its rules for a moved file. At most one file passes them: the one at the saved source,
  or else the one with the last inode, or else the one at the last path. A later record of that path or inode outdates the location.
- **Cost:** One request, one Raft entry and three key records for each duplicate with a new path or inode. That write waits for disk space, and is blocked
  like a missing file. A row with a saved `sha256` needs a `statx`. Once a replacement was reported, the former inode is ambiguous instead of a duplicate.
- **Tests:** `sidelog.TestImportLocation`, and `TestImportModel`, which now also reuses paths, repeats runs and imports `--remaining` manifests.

## Histories with equal evidence

An importer sees the group's keys, and the path, inode and bytes of each file. Each pair leaves these equal, so it gets one answer.

| History | Other history | Answer |
|---|---|---|
| A file is renamed and replaced with no import in between. | It is deleted, and another file with equal bytes is created. | Saved, because the second must be. |
| A file is replaced with equal bytes. | It is moved to an unlisted path, and another file with equal bytes takes its path. | Duplicate, as the manual promises for the first. |

In the last history the record passes to the other file. The model then accepts an ambiguity or a record of its own for the moved one, but never one record for two listed files.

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
