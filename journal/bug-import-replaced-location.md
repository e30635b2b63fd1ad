# An identical rerun saved a file twice after a rerun on another host

- **Found by:** an independent model tester of f24025f.
- **Symptom:** A renamed copy was a duplicate on one host. After a rerun on the host with the original, the same command saved it again.
- **Cause:** A record has one last location, and the leader ignored a replaced one.
- **Fix:** A file without an `id` that has the path, inode and bytes of a replaced location is ambiguous.
- **Test:** `sidelog.TestImportLocation/ReplacedLocation`.
