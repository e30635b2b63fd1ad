# A directory was not imported in lexical order

- **Found by:** an independent model tester of the importer.
- **Symptom:** `hour-1/p` was saved before `hour-1-retry/p`; an S3 prefix with the same keys gives the reverse.
- **Cause:** `filepath.WalkDir` sorts each directory by itself.
- **Fix:** The files of a listed directory are sorted by the bytes of their paths. A job that began in the former order resumes, because
  the names below one directory are distinct.
- **Test:** `sidelog.TestImportListing/LexicalOrder`.
