# A remaining manifest that a CSV tool had saved was not marked `OUTDATED`

- **Found by** an independent model tester of clients. It is a regression of 939fcb38.
- **Symptom:** After the file was saved with quotes, semicolons or UTF-16, a run that ended before it had read its list left it valid.
  Importing it then exited with 0, although nothing of that run was saved.
- **Cause:** `isRemainingManifest` matched the raw bytes of the header, unlike the parser. The marker was also appended to UTF-16 as UTF-8.
- **Fix:** It uses the parser's decoding and header detection. A marked file is rewritten as UTF-8.
- **Test:** `cli.TestRemainingManifestIsInvalidatedInEachSavedFormat`.
