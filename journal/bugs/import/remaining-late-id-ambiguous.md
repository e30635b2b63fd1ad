# A remaining manifest refused a late file with an ID

- **Found by** an independent model tester of clients and examples.
- **Showed:** the file was ambiguous if a saved file of the full list had its base name and bytes.
- **Cause:** a file that fails before its check gets no `copy`, so it keeps its aliases, and `saved_offsets` applied only with a `copy`. A row with a `sha256` had no `saved_offsets` at all.
- **Fix:** such a row gets `saved_offsets`, and the records there count as those of listed files. An alias that finds any other record stays, so a possible copy is still ambiguous. A `copy` would have removed that alias too.
- **Test:** `TestImportJob/RemainingLateID` and `RemainingCopiedID`.

An independent model tester of this fix found a regression: after `--skip-ambiguous`, the saved offsets could include the late file's own record, so it was saved again.
Such a group's ID rows get no offsets. Test: `TestImportJob/IDBesideSkipped`.
