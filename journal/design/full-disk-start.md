# Starting, rebuilding and giving up on full or broken disks

## A start with zero free bytes (G3)

`pebble.Open` flushes the replayed WALs and repeats that until it succeeds. No option turns it off. Up to four memtables
can be in the WALs, and the ballast holds 16 MiB at most.

| Option | Result |
|---|---|
| A ballast as large as the WALs | 128 MiB more on every node, and gone once a running node has spent it. |
| Free the WALs' preallocated tails | Usually enough, but a WAL that was created on a nearly full disk has none. |
| **Keep new tables in memory, and the WALs on disk** | Needs a few KiB whatever the WALs hold. |

The disk keeps the old MANIFEST, its tables and all WALs, which is a valid database as long as nothing is removed and only
the newest WAL is torn. So removals are deferred, WALs are not recycled, and the last one is cut at its last record. Truncation
shrinks the tables in memory or frees side files; then they are copied out, with Pebble's marker file last.

What failed on the way:

- With no ballast and no preallocation, there was not one block for the new WAL. Hence `ballast.start`, which only such a start uses.
- Released whole, that space went to the WAL's zero extension, or to the filler before a second restart. It is now released in
  steps of 8 KiB, and WALs are neither extended nor preallocated meanwhile.
- Ballasts were not synced, so the power loss before the start could remove them.
- A persistent EIO from creating a table made Pebble retry in a busy loop. It now pauses as for ENOSPC.

Left: a directory with no ballast of either kind, no staged file and no spare WAL block waits for one free block.

Tests: `node.TestStartAndTruncateOnFullFileSystemWithLargeWAL` (real ENOSPC; without the overlay the node did not start),
`TestStartAndTruncateWithLargestWALAtEachFreeSpace`, `TestPowerLossAtEveryOperationOfAStartOnAFullDisk`,
`TestLostStoreIsReplacedOnFullFileSystem`. `TestPowerLossBetweenShorteningAndUnlinkOfATable` found no fault.

## A lost store's files block its successor (G4)

They were kept until the group had removed the former store, which needs the rebuilt replica first. Deleting only what is below
the truncation point would not help a node that nobody truncates. Removing the former voter first would leave two voters, which
take no writes. So a successor that is short of space discards a group's files once a quorum of other voters is healthy by the
shared definition, which includes having no damaged file. With room, they are kept as before.

Siblings: with two lost stores in one directory no side file was freed until both were unneeded, and a changed list of the same
length was ignored.

Tests, which fail without the early discard: `sidelog.TestLostStoreIsRebuiltOnANearlyFullNode`,
`control.TestFullSuccessorDiscardsOnlyFilesOfGroupsWithAHealthyQuorum`. For the siblings: `node.TestFilesOfSeveralLostStoresAreDiscardedByGroup`.

## Resending is not progress (G5)

Counting only bytes beyond the furthest attempt would time out one honest resend of a large record, and each command reports its
progress differently. An interceptor instead sees every upload stream of the CLI. It ends the command at the third or a later failed
attempt, once none has succeeded for `--timeout`. The first version reported "does not lead group": the redirect after each
failure replaced the cause, which the client now keeps.

Test, which hung without the change: `sidelog.TestPersistentDiskErrorEndsUploadsWithItsCause`.

## Found with real processes on 200 MiB ext4 volumes

- Writes were refused after 15 MB. Memtables, and so the preallocated and recycled WALs, were scaled to `--max-disk` but not to
  the file system (`node.TestWALsLeaveRoomOnASmallFileSystem`).
- With every disk `exhausted`, the meta leader's first catalog change was refused, and it restarted its controller in a loop:
  no `status`, `verify` or `group delete`. It now uses the reserve (`sidelog.TestAdministrationWorksWithZeroFreeBytes`).

Both tests failed before the change.
