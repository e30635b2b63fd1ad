# An import that overlapped the end of a restore saved a renamed file twice

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** An import checked its files while a restore copied the group's records, and uploaded after the restore had finished.
  A saved, renamed file was appended again, and both commands exited with 0. `import --dry-run` called it `missing`.
- **Cause:** `CheckImport` answered from the keys of an unfinished restore, which follow all records. Only that check finds a file by its inode.
- **Fix:** It refuses an unfinished group with `conflict`, as an append does.
- **Test:** `node.TestImportCheckIsRefusedUntilTheRestoreHasFinished`.

## Variant: the whole restore lies between the check and the append

- **Cause:** The check of the unused group was correct, and the append finds a file only by its name or path.
- **Fix:** An importer whose check saw no finished restore sets `AppendOptions.refuse_if_restored`. A restored group refuses such an append unless it
  is a duplicate, and a rerun checks again. The field is not stored. An importer or a leader of release 9e0eb49 lacks it, and behaves as before.
- **Rejected:** `expected_offset` 0 on the first append. A duplicate passes that condition, so the first file proves nothing about the second, and
  concurrent importers would need a retry without it.
- **Cost:** Such an import fails in that group even if no file was renamed.
- **Test:** `backup.TestRestoredState/an_earlier_import_check_admits_no_*`.
