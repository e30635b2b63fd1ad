# A renamed file was saved again from a block-level copy of its disk

- **Found by** an independent model reviewer of the fix for equal inodes, which caused it.
- **Showed:** a job that was rerun from a clone with a new UUID, while the original was mounted, saved a renamed file again and exited with 0.
- **Cause:** two mounted ext4, XFS or tmpfs file systems with different IDs counted as proof of two files. A clone gives the same evidence.
- **Fix:** only a listed file that owns the record is such a proof. Otherwise the file is ambiguous.
- **Cost:** a distinct file with the bytes, inode number and birth time of a saved, unlisted one is ambiguous too.
  The subtest `DeletedFile`, whose second disk is such a clone, expected a second record and now expects the refusal.
- **Tests:** `sidelog.TestImportOfEqualInodesOnTwoFileSystems`: `CloneWithNewUUID` and `DeletedFile`.
