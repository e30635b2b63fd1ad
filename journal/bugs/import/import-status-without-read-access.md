# `import-status` called an unchanged file unknown for a user who cannot read it

- **Found by** an independent model reviewer of the fix for equal inodes, which caused it.
- **Showed:** `--wait` never returned for a file of mode 600 in an XFS directory of mode 711, or in a new overlay mount of the same lower layer.
- **Cause:** the command reads a file whose file system ID is not the saved one. The XFS UUID needs an open descriptor, so the ID depended on the user.
- **Fix:** the UUID comes from the nearest readable ancestor on the device. After EACCES, the saved version decides, unless the saved file system is mounted too and both are ext4, XFS or tmpfs.
- **Cost:** as before the ID existed, an unreadable file on another disk passes for the saved one if it has its path or `id`, inode number, size and times, and that exception does not apply.
  On XFS without any readable ancestor, a moved file is still `unknown`. A readable file is still hashed after an ID change.
- **Tests:** `sidelog.TestImportOfEqualInodesOnTwoFileSystems`: `UnreadableFile` and `UnreadableOnXFS`.
