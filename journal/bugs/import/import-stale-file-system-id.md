# A moved file is ambiguous after its file system's ID has changed

- **Found by** an independent model reviewer of the fix for equal inodes, which caused it.
- **Shows:** import, change the UUID, rerun at the same path, move the file, rerun: the last run refuses it as ambiguous. Nothing is lost or doubled.
- **Cause:** `lacksLocation` ignores the file system ID of a record without a last location, so the rerun does not store the new one.
- **Open:** no fix was tried. Comparing the ID there would cost a Raft entry and three key records for each file in each new container, and such a rerun would wait for disk space.
- **Test:** `sidelog.TestImportOfEqualInodesOnTwoFileSystems`: `MoveAfterIDChange` is expected to fail.
