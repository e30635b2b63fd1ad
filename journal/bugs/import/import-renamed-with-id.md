# A file that was renamed under an ID, replaced and listed without the ID is saved again (within the manual)

- **Found by:** the fuzzer of an independent model reviewer. Its history is lost.
- **Reproduction:** 34 variants on real processes: with and without a job ID, a first `id` and a `sha256`, and renamed, copied or absent.
  The file was saved again only if its new path did not exist during the run with the ID, which a saved `sha256` permits.
- **Decision:** No change. That run saw no file, so both the path and the inode differ from the stored ones, and the manual then finds a file only by its `id`,
  or its name and bytes. Storing a path without an inode would make each rerun on a machine without the files write one entry for each of them.
- **Test:** `sidelog.TestImportLocation/RenamedWithID` covers the file that exists.
