# An import took files on two file systems for one file

- **Found by** an independent tester of the clients.
- **Showed:** two disks give files that are created in one timer tick the same inode number and times. The second file was ambiguous in a list with
  both, a `duplicate` that was never saved once the first was deleted, and saved according to `import-status` although it had other bytes.
- **Cause:** no fingerprint or version names the file system.
- **Fix:** records and locations store `file_system_id` from cluster version 4 on: a hash of the type and `f_fsid`, or of the UUID for XFS, whose `f_fsid` is a device number.
  A fingerprint counts as a move only with the saved ID, and not if the former path shows that ID on another device. With another ID the file is new if a listed
  file owns the record. Otherwise it is ambiguous.
  The leader indexes only the latest record of a fingerprint, so the importer scans the job's keys before it saves such a file.
- **Rejected:** the ID as part of a fingerprint, because a reboot that changes it would save a renamed file again. The device of the former
  path alone, because it cannot tell a disk at another mount point from an unmounted one.
- **Cost:** three system calls for each identification, six on XFS, and 10 bytes in each key record. A moved file is ambiguous after its file system's ID has changed, and so is a file in
  a Btrfs snapshot of the saved one. A renamed file is ambiguous if a file of another file system was saved with its fingerprint later.
- **Open:** nothing tells apart two file systems with one ID, such as cloned disks, once the first is unmounted. A record from before version 4 has no ID.
- **Tests:** `sidelog.TestImportOfEqualInodesOnTwoFileSystems` and `sourceid.TestCompareWithMounted`. The subtest `ClonedDisk` is expected to fail.
