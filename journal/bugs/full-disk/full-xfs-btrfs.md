# A node did not start on a full XFS or Btrfs

Found by an independent model tester of storage. Earlier tests of full disks ran on ext4, tmpfs and the fault layer.

## How it showed

Another program refilled the volume around each restart. After a few restarts, every start exited with ENOSPC.

## Cause

XFS needs about 200 KiB free to create even an empty file, and Btrfs needs new blocks to overwrite one. The marker, `store.json` and the
rewrite of the MANIFEST removed whole ballasts for that, or knew only the first. The other program took what they did not use.

## Fix

These writes share `disk.RetryWithBallast`, which releases every ballast in doubling steps. That passed the case's five restarts, but failed
at the tenth on both file systems. Three more changes passed 20:

- A start takes back the room that it needed only for a moment.
- It does so with `fallocate` from the file's end. XFS wants free space for the whole range, even where it is allocated, so the first attempt gained nothing.
- Ballasts consist of small extents. Btrfs frees nothing of a partly truncated one, so one step had cost the whole file.

A stamp on a full volume is removed instead of stopping the node.

## Cost

None measured. The reserve stays finite: each start on a full disk adds a WAL, and the other program takes the blocks that Btrfs frees. On a
volume of 320 MiB, 20 such restarts left 0.5 MiB of 1.8 MiB on XFS, and 0.8 MiB of 2 MiB on Btrfs.

## Tests

`node.TestRepeatedStartsOnAVolumeThatAnotherProgramKeepsFull`, `node.TestNodeWorksWhileItsStampVolumeIsFull`
