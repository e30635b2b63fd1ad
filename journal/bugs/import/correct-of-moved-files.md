# `--correct` misjudged two kinds of moved file

- **Found by** an independent model tester of import fixes. Both are regressions of 673b50e8, which stays because it ended an endless doubling.
- **Showed:** an unchanged, rotated file was saved again, and a moved file's superseded bytes were a duplicate.
- **Cause:** `checkMovedCorrections` ignored that the later record is another listed file's. A correction has no `original_offset` if the moved
  file is at its last path, so the leader did not report that it had superseded that file's bytes.
- **Fix:** a moved file stays a duplicate if another listed file has the superseding record, or a later one of its original offset.
  `superseded_by_offset` also covers a later correction from the record's source under the file's name, unless the list has that name twice. Neither changes an import without `--correct`.
- **Rejected:** giving such a correction the `original_offset` again. It would inherit the moved file's ID, and put that file in conflict once it has a new inode.
  Without the exception for a shared name, a comparison of both builds on random rotations saved several unchanged files again.
- **Limit:** `--correct` of the moved file in a list without the other one saves it again, since that is how a rollback is requested.
- **Tests:** `sidelog.TestImportCorrectionOrigin`: `RotatedTwice`, `EditedVersion` and `ListedAfterMove`.
