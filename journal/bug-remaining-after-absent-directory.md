# Files became ambiguous when runs alternated between the full and the remaining manifest

- **Found by** an independent model tester of clients and examples.
- **Showed:** in two cases of a fuzzer, both with hard links. No file was lost or saved twice.
- **Cause:** in one case, saved links with a `sha256` were not counted. It no longer shows, since the importer reads the inode of each file. The other needs no link: a run of the full list while a saved directory is absent finds a file ambiguous, and so writes its row without `copy`.
- **Open:** no fix was made. A `copy` in the row of an ambiguous file would also make the remaining manifest accept a true copy. The full manifest saves the file.
- **Test:** `TestImportJob/RemainingOfLinks`; `TestImportRemainingAfterSavedDirectoryWasAbsent` is expected to fail.
