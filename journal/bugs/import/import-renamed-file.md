# A renamed file was saved twice

- **Found by:** an independent model tester of the importer.
- **Symptom:** After `mv night/incoming night/done`, a rerun of `import night` saved every file again, with exit code 0.
- **Cause:** A record was found only by name, source or an end of the new path. The fingerprint was compared only after such a match.
- **Fix:** From cluster version 4 on a group also keys each file by its job and fingerprint. `CheckImport` reports that record, and the
  importer decides, because only it can tell a move from a further hard link. Two listed files with one record are ambiguous. Scanning the
  keys of each group from the client would work at version 3, but costs all keys of 30 days for every import. Cost: a fourth key record per
  file, and one more request per 64 new files that have a SHA-256. Files that were saved before version 4 have no such record.
- **Regression:** an independent model reviewer showed that the first fix skipped an unsaved link once a saved link to its inode was
  deleted. A symbolic link now has its own fingerprint. Comparing link counts was rejected, because a store of blobs replaces one link by
  another; a file with hard links is ambiguous unless the list or an ID shows it to be another (`TestImportRerun/DeletedLink`).
- **Test:** `sidelog.TestImportRerun/RenamedFile` and `HardLinks`.
