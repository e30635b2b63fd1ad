# A file with two rows put an unsaved file of its name in conflict

- **Found by** an independent model tester of the client fixes. Release 9e0eb49 has it too.
- **Showed:** a job lists `b/q` with an ID, then `c/` and `b/`. After a run that saved only `b/q`, the rerun says that `c/q` may have changed.
- **Cause:** the two listings of `b/q` stay apart, so `isRerun` sees a missing file of the name `q` before a saved one.
- **Fix:** a listing whose record belongs to an earlier one with an ID does not count there.
- **Test:** `TestImportJob/FileWithTwoRows`.
