# A copy was saved again beside an equal saved file

- **Found by** an independent model tester of the client fixes. Release 9e0eb49 has it too.
- **Showed:** a job saved the equal files `a/s/p` and `b/s/p`. A run that listed `a/s/p` and a copy of `b/s/p` saved the copy instead of calling it ambiguous.
- **Cause:** `assignCopies` removes a file's alias once any listed file has a record of that name. Only files with an ID look for an unlisted copy.
- **Fix:** the importer remembers the record that the alias found. If the file ends up missing, it queries the other copy indexes of that name and digest, and
  a record of no listed file makes the file ambiguous. That also covers a listed sibling with other bytes.
- **Cost:** one request for each such record, and one for the end of the search.
- **Test:** `TestImportJob/CopyBesideSibling`.
