# A remaining manifest saved an unchanged, rotated file again

- **Found by** an independent model reviewer of import fixes, on real processes.
- **Showed:** a list had a rotated file and its successor, both with `--correct`. An absent file blocked the rotated one, and the remaining manifest saved it again.
- **Cause:** the manifest kept the row's `correction` and omitted the saved successor, which is how a rollback is requested.
- **Fix:** a duplicate that only failed to store its location or ID (`ImportResult.HasRecord`) is written without `correction`.
  If the rotated file was itself absent, its row has `saved_offsets`, and `checkMovedCorrections` counts those records as listed.
- **Rejected:** `saved_offsets` in every row with `correction`, because they also decide on copies and aliases.
- **Cost:** if that duplicate is edited before the resume, it is in conflict and needs `--correct` again.
- **Tests:** `sidelog.TestImportCorrectionOrigin`: `RemainingBlocked` and `RemainingAbsent`.
