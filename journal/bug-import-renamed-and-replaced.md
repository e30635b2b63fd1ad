# A renamed file was saved twice once it had a new inode

- **Found by:** an independent model tester of the clients.
- **Symptom:** A renamed file was a `duplicate`. After an atomic replacement with equal bytes, the same command saved it again. So did the opposite order.
- **Cause:** The importer accepted the file by its inode or its path, and the group stored neither the new path nor the new inode.
- **Fix:** From cluster version 4 on, the command that stores an added ID also stores the record under the new source and fingerprint, with
  `is_added_source`. These are ordinary key records, so snapshots, backups and recoveries carry them. The importer asks right after the check,
  because a run that another file blocks reports duplicates too; the file's turn repeats a failed request. A file with a saved SHA-256 is still
  not opened, but its inode is looked up. The former path keeps its record, which needs two more rules: two listed files with one record are
  ambiguous, and a file that was moved aside is not superseded by a correction of another file that took its name.
  A new copy of a moved file can be ambiguous in the run that stores the move, and is then saved by the next one (seeds 173 and 272 of the model test).
- **Rejected:** Reporting the file as blocked in a failed run, as for an ID. It would still be saved twice, and `--remaining` would list saved files.
- **Cost:** One request, one Raft entry and up to two key records for each changed path or inode, and once for each file of an earlier release.
- **Tests:** `sidelog.TestImportRerun/RenamedAndReplaced` and `FormerPath`, and `TestImportModel`, which compares random histories with the manual.
  `TestImportIdentity/MovedOrRepeated` and `TestImportsAndLinesResumeAcrossRollingUpgrade` expected an ambiguity for a path or inode that a rerun
  had confirmed. They now require it for an unconfirmed one.
