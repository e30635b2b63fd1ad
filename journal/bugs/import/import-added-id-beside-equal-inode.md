# A renamed file that gains an `id` can be saved again

- **Found by** an independent model reviewer of the fix for equal inodes. The bug is older than that fix.
- **Shows:** two disks have files with one inode number and birth time. The first is saved without an ID, then the second with one. The first is renamed and listed with an ID, and is saved again.
- **Cause, by reading:** the leader indexes only the latest record of a fingerprint, and `excludeIDs` drops it. Without `SameFingerprint`, the importer does not scan for the earlier record.
- **Open:** no fix was tried. The leader would have to report the dropped record in a new field, or index fingerprints by file system.
- **Test:** `sidelog.TestImportOfEqualInodesOnTwoFileSystems`: `AddedID` is expected to fail.
