# An identical rerun saved a file twice after a rerun on another host

- **Found by:** an independent model tester of f24025f.
- **Symptom:** A renamed copy was a duplicate on one host. After a rerun on the host with the original, the same command saved it again.
- **Cause:** A record has one last location, and the leader ignored a replaced one.
- **Fix:** A file without an `id` that has the path, inode and bytes of a replaced location is ambiguous.
- **Later:** An independent model reviewer found that `import-status` called that copy `missing`, because it read only last locations. It now reads the
  location of each inode, and reports `unknown`. A copy that was renamed once more was still saved again, so the inode and bytes now suffice.
- **Test:** `sidelog.TestImportLocation/ReplacedLocation`.
