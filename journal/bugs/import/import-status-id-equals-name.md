# `import-status` took another file's name for an ID

- **Found by:** a model developer, who reproduced a lead.
- **Symptom:** After `m0/p` was saved without an ID, an absent file with the ID `p` was reported as saved.
- **Cause:** Names and IDs share one index, and no bytes were compared without a source.
- **Fix:** A name that is no ID matches only if a source or two SHA-256s can be compared. Otherwise the path decides, or the file is `unknown`.
- **Cost:** An added ID that the group has not stored no longer finds an absent file under another path.
- **Tests:** `sidelog.TestImportJob/StatusOfID`.
