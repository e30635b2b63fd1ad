# A saved file in a lower layer of overlayfs is saved again after a rename (open)

- **Found by** an independent model tester of import fixes.
- **Showed:** after `mv merged/p merged/q`, `import-status` reports `missing`, and an import saves the file a second time.
- **Cause:** the copy-up keeps the inode number and changes the birth time. Both fingerprints hash both.
- **Failed attempt:** dea3284a hashed the file handle (`AT_HANDLE_FID`) of a lower layer's file into the entry fingerprint, instead of the birth time.
  It was reverted, because an independent model reviewer showed two worse regressions on real processes:
  - The copies of one lower file in two mounts shared the entry fingerprint. One of two equal copies was ambiguous in a first import, and
    `--skip-ambiguous` dropped it. A renamed copy was saved again, because the leader indexes only the latest record of a fingerprint.
  - One inode had two entry fingerprints. A renamed file was saved again once its upper layer had become a lower one, or when it was imported from the host.
- **Rejected:** the inode number alone. It is reused, so new files of the upper layer would be ambiguous.
- **Untried:** the handle as a further key beside both fingerprints, which only makes a file ambiguous. It needs a new stored field.
- **Test:** `sourceid.TestFingerprintAfterCopyUp` is expected to fail.
