# Which store does this directory hold?

Later changes: [../bugs/storage/outdated-copy.md](../bugs/storage/outdated-copy.md) and [../bugs/storage/old-disk-image.md](../bugs/storage/old-disk-image.md).

## Problem

99022a9 compared only the inode and birth time of `db/`. `rsync -a --delete`, `cp -a` and `tar x` keep that directory, so
an old store came back as a restart, formed a majority with a lagging node and lost an acknowledged record (B1). A running
node acknowledged through descriptors of deleted files (B4). A link for `db/` or `side/` was replaced or not measured (B6).

## Detecting a restore

A restore tool skips files that look unchanged and may write the others in place. The evidence must therefore be something
that changes as the store advances, and that the tool cannot put back.

| Option | Result |
|---|---|
| Treat every start as a copy | Exact, but after a power loss of all nodes, one that stays down would stop its groups. |
| Record a file's change time | `chown -R` and `chmod -R` make every node a copy. It cannot be recorded for a file that is rewritten without a sync. |
| A new file at each start | Misses a copy of a running node that is restored before its next start. |
| Create and unlink a file periodically | Needs two directory syncs each time, or a crash can leave none. |
| **Rename one empty file; its name holds its own inode and birth time, and the stamp** | The old name no longer exists, so a restore must create it. Needs no sync and no data block. |

The rename runs every 200 ms while the stamp moves. That alone missed "copy an idle node, append once, kill it", so the first
commit after an idle tick renames before it acknowledges. What is left is a copy that was completed within 200 ms of the last write.

Wrong guess: the first `rsync` cases passed on the old code. The test copied and restored within one second, so rsync
skipped the `stamp` file, which then exposed the restore. The test now backdates the copy.

## Siblings

- The copy flag was cleared once the copy's own groups were confirmed. Placement could then create a replica of a group that
  the copy had forgotten, and it voted unchecked. Confirmation is now per peer, durable, and never ends.
- A rolled-back image could win an election with a lagging peer while a better informed one was still connecting, or shared no
  group with the image. A start now asks every known store first, for at most 1 s.
- With every informed peer down, an image cannot be told from a restart by anything on its volume. `--stamp-dir` keeps the
  marker's name elsewhere. It is not a default of `serve`, which should write only where it is told to; the systemd unit sets it.
- Still open: the group moved away from both of the copy's known voters, neither saw the store again, and a lagging new voter
  asks it for a vote. The replica's confirmation is judged by the configuration that the copy holds.

## A running node

A periodic check alone would acknowledge for one interval. `fstat` for a link count of 0 misses renames and unmounts. So each sync of the
WAL or `side/` is followed by one `statx` of its path: 2.2 µs and one allocation per batch (`BenchmarkWALSyncCheck`). The other
files are checked each second. After a failure the file system refuses every change of a name, because Pebble's and the side
store's cleanup would otherwise delete files in the replacement. The error is not `ErrStoreLost`: the server would start a new
store on the bare mount point.

Using a second volume for `side/` would need two space accounts and two ballasts, and an unmounted one looks like lost files. It is refused.

## Cases

Each test failed on its assertion on the code before the change, except where noted.

| Case | Tests |
|---|---|
| B1 | `node.TestRestoreInPlaceCannotEraseAcknowledgedRecord` (its two cases for `db/` alone passed before), `TestRestoreOfCopyOfIdleNodeIsDetectedAfterOneWrite`, `TestPartialRestoreIsDetectedAndLosesNothing` (side files alone passed before), `TestCopyNeedsConfirmationForAGroupThatItLearnsOfLater`, `TestRolledBackImageAsksEveryKnownStoreBeforeItVotes` |
| B1, written with the change | `node.TestRolledBackImageIsDetectedByItsStampDirectory`, `TestRestoreFromHardLinksIsDetected` |
| No false verdict | `node.TestCrashesAndAttributeChangesNeedNoConfirmation` (passed before), `TestClusterOfCopiesConfirmsItself` |
| B4 | `node.TestNodeStopsWhenItsDirectoryIsReplaced`, `TestImportIsNotAcknowledgedThroughReplacedSideDirectory`; written afterwards: `TestNodeStopsWhenItsVolumeIsUnmounted`, `sidelog.TestNodeExitsWhenItsDirectoryIsDeleted` |
| B6 | `node.TestLinkedSubdirectoryIsRefusedAndUnchanged`; written afterwards: `TestMountedSubdirectoryIsRefused` |

`chaos --faults restore-in-place,restore-beside-lagging,directory-removal,rollback` ran clean for 60 s on 3 and on 5 nodes. With
the marker's verdict ignored, the first `restore-beside-lagging` forked a log and failed the run.
