# A `--remaining` manifest can save a moved file with several hard links again

**Found by** the random histories of an independent model reviewer of importer fixes.

**How it showed.** Two saved files with equal bytes were moved to `s/q` and `s/t/q`, and `s/q` had a second hard link.
An import of both with `--keep-going --remaining` ran while `s/q` was absent. After its return, the import of the remaining manifest
saved it again and exited with 0 (IMP-1). The full list is refused as ambiguous, as docs/applications/import.md says.

**Cause.** Not established.

**Open.** No fix was tried, because no time was left for its review.

**Test.** `TestImportKnownIssuesOfMovedFiles/RemainingRowWithHardLink` in `cmd/sidelog`, expected to fail.
