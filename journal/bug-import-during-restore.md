# An import that overlapped the end of a restore saved a renamed file twice

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** An import checked its files while a restore copied the group's records, and uploaded after the restore had finished.
  A saved, renamed file was appended again, and both commands exited with 0. `import --dry-run` called it `missing`.
- **Cause:** `CheckImport` answered from the keys of an unfinished restore, which follow all records. Only that check finds a file by its inode.
- **Fix:** It refuses an unfinished group with `conflict`, as an append does.
- **Test:** `node.TestImportCheckIsRefusedUntilTheRestoreHasFinished`.
