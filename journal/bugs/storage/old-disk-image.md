# An old disk image voted

The docs admitted it, and `chaos` ran `rollback` only while a witness was reachable. An independent model tester of consensus showed it
on a loop device.

## How it showed

Take an image of a follower's volume, and append with the third node down. Stop the other two, put the image back, and start it with the
third node. They elected a leader, which overwrote the acknowledged record.

## Cause

A start counted as current unless something proved otherwise. An image restores every byte and inode, so only `--stamp-dir` or a peer could.
The stamp was also up to 200 ms old, and unsynced.

## Fix

`storage/identity/start.go` reverses the burden of proof. A start is current in two cases, and otherwise counts as that of
[a copy](outdated-copy.md), also across later restarts.

- **The same kernel boot and mount as at the last start.** An image cannot replace a mounted block device. A mount ID would change with each
  start of a container or a sandboxed service, and is reused before Linux 6.8. ext4, XFS and Btrfs have a directory in sysfs for each mounted
  device, whose inode number serves instead. Other file systems use the unique mount ID.
- **A stamp on another volume agrees.** Each commit now syncs it before the acknowledgement. It must be of the store's last start,
  so a run without it cannot leave an outdated stamp that agrees.

An independent model tester of the fix unmounted the stamp's volume under a running node, which went on in the mount point. The outdated stamp
later proved an old image current. The node now stops, and a stamp that is more than one commit behind proves nothing.

Writing the stamp in parallel with the commit would hide its latency. But a crash between the two would look like an image that lacks one
commit, and a busy node could then never prove a start after a power loss.

`status` and the log name the awaited nodes, and the step that needs no meta group: remove `is_copy` from `store.json`. That start is
accepted even on another mount.

## Cost

- Without `--stamp-dir`, a rebooted voter of 3 does not vote while another voter is down, and that group has no leader. If the other voter
  never returns, as after a power loss that destroys one disk, an operator must act. A group of 5 continues if its three other voters are up and current.
- With `--stamp-dir`, one more sync in series in each commit. A stalled stamp volume stalls the node, and a failed one stops it.
- Before Linux 6.8, a file system other than ext4, XFS and Btrfs needs `--stamp-dir` even for a plain restart.

## What remains undetectable

Let voters A and B be up, and C down. In history 1, B was killed and restarted, and C has seen nothing that they lack. In history 2, B and C
committed a record while A was cut off, and B was then set back. If everything that B can read is the same in both, A and B must act the
same. They must elect in history 1, so they lose the record in history 2. That is the case exactly when the proof was set back too:

| Case | Why B reads the same |
|---|---|
| A rollback that keeps the mount, without a stamp: `zfs rollback`, a restore on an NFS server, or on macOS a volume that gets its former device | The boot and the mount are those of a plain restart. |
| A snapshot of a virtual machine with its memory | The kernel is restored too. |
| The stamp's volume is restored with the data, as two partitions or subvolumes of one disk are | The stamp agrees. |
| The disk goes on elsewhere, or without the stamp, and returns as it was when it left | The stamp and the mount have seen nothing since. |
| An image of a format below 4 that was last started during the present kernel boot by the wall clock, without a stamp | That format holds no mount. |

`node/known_rollback_test.go` shows each as an expected failure. In each case a reachable peer that saw a later sync position still exposes the store. If a majority of a group is set back, its newest
remaining log continues; that is how images of all nodes are restored.

## Tests

`node.TestOldImageDoesNotVoteWithoutAStampDirectory`, `TestStampExposesAnImageThatLacksOnlyTheLastCommit`, `TestStampProvesNothingIfItMayBeOutdated`,
`TestNodeStopsWhenItsStampVolumeIsUnmounted`, `TestClusterThatRebootsConfirmsItself`, `TestMajorityElectsAfterARebootIfItsStampsAgree`, `TestOperatorAcceptsAPossibleImageAcrossAnotherMount`,
`identity.TestMountIDChangesOnlyWithTheMountOfTheFileSystem`. In `chaos`, `rollback` is no longer exclusive, `rollback-beside-lagging` is the
case above, and `power-loss-all` reboots every node.
