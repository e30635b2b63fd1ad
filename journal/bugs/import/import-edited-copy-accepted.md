# `--skip-ambiguous` can accept an edited file of a copied directory (open)

- **Found by** an independent model reviewer of import fixes, on real processes. It is a regression of 31f03a41, which stays because it ended the refusal of a common resume.
- **Showed:** a job saves `d/0/p` (A) and `d/1/p` (B). In a copy `e`, `e/0/p` is edited to B. With `--skip-ambiguous` it gets the record of `d/1/p`, and `e/1/p` is saved again.
- **Cause:** `checkSharedName` needs only the latest record of the name in the list, and does not notice that no listed file has the record of A.
- **Rejected, from reading:** a conflict if a missing file has the bytes of an ambiguous one. That would refuse the resume of a copied job with equal files.
- **Fix:** none was tried. The check would need every record of the name.
- **Test:** `sidelog.TestImportCorrectionOrigin/EditedCopy` is expected to fail.
