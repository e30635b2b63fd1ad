# `--correct` can save a moved file again beside its successor (open)

- **Found by** an independent model reviewer of import fixes, on real processes. It is a regression of d53acf63, which stays because it ended a dropped rollback.
- **Showed:** A, its correction B and a further correction C are saved from one path, and each is listed after its move. A list of A and B with `--correct` saves A again.
- **Cause:** `findLaterCorrection` reports only C, the latest correction at the source. B has another original offset than A, so `checkMovedCorrections` does not see it as A's successor.
- **Fix:** none was tried. Counting each later listed record of that source as a successor would also drop rollbacks beside unrelated rotated files.
- **Test:** `sidelog.TestImportCorrectionOrigin/UnlistedLatest` is expected to fail.
