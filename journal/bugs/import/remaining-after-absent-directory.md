# Files became ambiguous when runs alternated between the full and the remaining manifest

- **Found by** an independent model tester of clients and examples.
- **Showed:** in two cases of a fuzzer, both with hard links. No file was lost or saved twice.
- **Cause:** in one case, saved links with a `sha256` were not counted. It no longer shows, since the importer reads the inode of each file. The other needs no link: a run of the full list while a saved directory is absent finds a file ambiguous, and so writes its row without `copy`.
- **Fix:** beside a row that could not be listed, an ambiguous file gets `saved_offsets`, unless its record is one of them. A file of a shared name skips those records
  even without a `copy`. A `copy` in its row would have made the remaining manifest accept a true copy.
- **Test:** `TestImportJob/RemainingOfLinks` and `TestImportRemainingAfterSavedDirectoryWasAbsent`.
