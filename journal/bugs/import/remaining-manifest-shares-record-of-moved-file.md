# A `--remaining` manifest can give a new file the record of a moved file

**Found by** an independent model reviewer of importer fixes.

**How it showed.** `d/p` was saved, moved to `p` and listed there. An import of `d/p` and `p` with `--keep-going --remaining` ran while `d/p` was absent.
A new `d/p` with equal bytes arrived. The import of the remaining manifest reported a duplicate and exited with 0, so two files had one record (IMP-1, IMP-4).
The full list is refused as ambiguous.

**Cause**, from reading. The leader answers `STATE_SAVED` by source. `skipTakenCopies` compares `saved_offsets` only for `STATE_OTHER_SOURCE`,
and `checkDistinctRecords` sees only the remaining rows.

**Open.** No fix was tried, because no time was left for its review.

**Test.** `TestImportKnownIssuesOfMovedFiles/RemainingRowAtFormerPath` in `cmd/sidelog`, expected to fail.
