# `import-status` missed a file that was listed twice

- **Found by** an independent model tester of clients and examples.
- **Showed:** a file below a listed directory that also had a row with an `id` was `missing`, and `--wait` timed out.
- **Cause:** two listings could share a record only if their IDs were equal, also if one had none.
- **Fix:** only two different IDs separate two listings of one source. The listing with an ID becomes the record's owner.
- **Test:** `TestImportJob/StatusOfTwoRows`.
