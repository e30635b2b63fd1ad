# `--remaining` refused a late file with the name and bytes of a saved one

**Found by** an independent model tester of the clients.

**How it showed.** An S3 object, or a file with a `sha256`, was missing in the first run. The remaining manifest then failed as ambiguous, and the advised
`--skip-ambiguous` would have dropped the file.

**Cause.** Only a failure of the listing wrote `saved_offsets`, and the listing inspects neither kind.

**Fix.** Every failed file that shares its name and was not read gets that column. A file with a `sha256` needs it only beside saved files
without one. The first fix missed that case in a second rerun, as an independent model reviewer showed (`RemainingTwice`).

**Test.** `sidelog.TestImportJob/RemainingLateCopy`.
