# A copy is saved again beside an equal saved file (open)

- **Found by** an independent model tester of the client fixes. Release 9e0eb49 has it too.
- **Showed:** a job saved the equal files `a/s/p` and `b/s/p`. A run that listed `a/s/p` and a copy of `b/s/p` saved the copy instead of calling it ambiguous.
- **Cause:** `assignCopies` removes a file's alias once any listed file has a record of that name. Only files with an ID look for an unlisted copy.
- **Fix:** not tried.
- **Test:** `TestImportJob/CopyBesideSibling` is expected to fail.
