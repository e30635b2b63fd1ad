# Corrections of two files superseded each other in every run

- **Found by:** an independent model reviewer of 4f41d66, which exposed it for renamed files.
- **Symptom:** A saved file was renamed and got a new inode, and a new file at its former path was saved with `--correct`. The renamed file was then
  in conflict, and each advised `--correct` saved one file again and put the other in conflict. Two listed versions of one name did the same.
- **Cause:** A correction always took the `original_offset` of the record in conflict, even if that record was another file's.
- **Fix:** It takes none if another listed file has that record or takes that offset, or if the record's file is still at its last path, by inode or size.
  A known `id` always takes it. Undoing 4f41d66 would have brought back a false duplicate, and left the loop of two versions.
- **Limit:** If the renamed file is neither listed nor visible during the correction, and returns with a new inode, it cannot be told from reverted bytes.
  It is in conflict, and `--correct` saves it once.
- **Tests:** `sidelog.TestImportCorrectionOrigin`: `Rotated`, `RotatedAndAbsent`, `BothVersions` and `TwoCorrections`.
