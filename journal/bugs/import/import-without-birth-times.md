# Without birth times, an import took a new file for a moved one

- **Found by** an independent model tester of clients and connectors.
- **Showed:** on ext4 with 128-byte inodes, `host1.csv` was staged with `cp -p`, imported and deleted. `host2.csv`, with equal bytes and time, got its inode, counted as moved and was not saved. A file that was renamed and touched was saved again.
- **Cause:** the fingerprint substitutes the modification time, which programs set, for a missing birth time.
- **Fix:** such a fingerprint proves a move only together with the saved version, which covers the change time. A change time in whole seconds does not count, because a staging loop reuses an inode within one. Otherwise the file is ambiguous, and `unknown` in `import-status`.
- **Cost:** on such file systems a renamed file is ambiguous, and so is a moved directory whose files were saved before cluster version 4, which stores no version.
- **Open:** the renamed and touched file. The inode number alone would make unrelated files ambiguous, and is not what earlier releases stored. File handles were considered and not built: some NFS servers and FUSE derive them from the path or the cache, so a plain rename would then double a file.
- **Test:** `TestImportWithoutBirthTimes`; its case `RenamedAndTouched` is expected to fail.
