# A saved file in a lower layer of overlayfs was saved again after a rename

- **Found by** an independent model tester of import fixes.
- **Showed:** after `mv merged/p merged/q`, `import-status` reported `missing`, and an import saved the file a second time.
- **Cause:** the copy-up keeps the inode number and changes the birth time. Both fingerprints hashed both.
- **Fix:** for a file that stems from a lower layer, the entry fingerprint hashes the file handle (`AT_HANDLE_FID`) instead of the birth time. The handle
  outlasts the copy-up and a remount. The leader then finds the record, so the file is ambiguous, and `unknown` in `import-status`.
  The fingerprint that release 9e0eb49 stores, and both fingerprints of all other files, are unchanged.
- **Rejected:** a duplicate. Two containers can each rename one template and write equal bytes to it, and the second file would be skipped silently.
  The inode number alone would make new files of the upper layer ambiguous, because it is reused.
- **Cost:** one more system call for each identification of a file.
- **Open:** overlayfs reports no such handle before Linux 6.6, and a copy-up gives a file with hard links another inode number and handle. Nothing else ties the copy to its record.
- **Tests:** `sourceid.TestEntryFingerprintOutlastsCopyUp` and `cli.TestStatusOfCopiedUpFileIsUnknown`. `sourceid.TestCopyUpWithoutHandle` is expected to fail.
