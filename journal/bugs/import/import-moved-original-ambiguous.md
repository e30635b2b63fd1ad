# A moved file was ambiguous after a rerun on its copy

- **Found by:** an independent model tester of f24025f, which caused it.
- **Symptom:** An import was rerun on a copy at the same path. The moved original was then refused as ambiguous.
- **Cause:** `wasMovedFrom` ignored the saved inode once the record had a location.
- **Fix:** The saved inode counts while the last path is the saved source and holds no other file. After any other location it stays ambiguous, since the record may have passed to another file.
- **Test:** `sidelog.TestImportLocation/MovedAfterCopy`.
