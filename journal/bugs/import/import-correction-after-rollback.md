# After a rollback from a moved file, the superseded correction is a duplicate (open)

- **Found by** an independent model reviewer of import fixes, on real processes.
- **Showed:** `a/p` is saved as A, moved to `old/p` and listed there. B corrects it at `a/p`, and `--correct old/p` rolls back to A.
  When B is at `a/p` again, it is a duplicate with exit code 0, also with `--correct`. The latest record stays A.
- **Cause:** B has no `original_offset`, because A's file was still at its last path. The rollback has A's, so `findLatestVersion` finds no later version of B.
  Before d53acf63 the rollback itself was dropped.
- **Rejected, from reading:** a conflict if the name's latest record has B as its `corrects_offset`. An edit of the rotated file stores that too, so an unchanged
  file would be in conflict. Giving the rollback B's original offset would detach it from an ID of A, and the check does not report that offset.
- **Fix:** none was tried. The leader would have to index each correction by the record that it supersedes.
- **Test:** `sidelog.TestImportCorrectionOrigin/AfterRollback` is expected to fail.
