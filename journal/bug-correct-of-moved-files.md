# `--correct` misjudges two kinds of moved file (open)

- **Found by** an independent model tester of import fixes. Both are regressions of 673b50e8, which stays because it ended an endless doubling.
- **Showed:** an unchanged, rotated file was saved again, and a moved file's superseded bytes were a duplicate.
- **Cause:** `checkMovedCorrections` ignores that the later record is another listed file's. `hasOtherFileAtLastPath` drops `original_offset` for a moved file of the same name.
- **Fix:** not tried.
- **Test:** `TestImportCorrectionOrigin`: `RotatedTwice` and `ListedAfterMove` are expected to fail.
