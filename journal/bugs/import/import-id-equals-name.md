# A file whose added ID equals its name was saved twice

**Found by** an independent model reviewer of the import fixes.

**How it showed.** Without a job ID, the second of two equal files named `part` got the ID `part`. A copy under that ID was saved again.

**Cause.** The first file keeps the key of that name and those bytes, and the search among the others skipped every file with an added ID, even the requested one.

**Fix.** A search under the ID's own name skips only other IDs.

**Test.** `sidelog.TestImportFindsAnAddedIDThatEqualsTheNameOfItsFile`.
