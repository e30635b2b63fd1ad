# A second volume for the side files

## Problem

On one device, commits and bulk writes must take turns ([time division](time-division.md)). Production storage engines give the log a device of its own,
and sidelog refused a `side/` that was a link or a mount point. The reasons were good: the space levels, the ballasts and the rollback evidence
described one volume, and an unmounted `side/` looked like lost data.

## What can go wrong, and what cannot

I expected votes to be the hard part: a replica has acknowledged a record, and its file is gone. They are not. Terms, indexes and votes are all in the
main store, so the replica still refuses a candidate that lacks the entry, and a missing file was already ordinary damage (I13). An empty or older side volume
is that damage many times over. `TestEmptyOrOlderSideVolumeIsRepairedAndKeepsItsVotes` lets the node that lacks the entry campaign for 30 s against it.

The real danger is the reverse. Recovery deletes every file without a reference. On one volume, an old image lacks the newer files anyway. On two, a
wrong mount of the small volume, or a copy of the data directory that someone starts to look at it, would delete the only current files.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the path kept? | In `store.json`, which has a checksum, a revision and atomic replacement. `fsck` needs no option, and a start without the option changes nothing. | A symbolic link `side`: every tool would have followed it, but the in-memory file system has none, so no crash enumeration. Moving back when the option is absent: a forgotten option would fill the log's device. |
| How does a8ff57eb refuse such a directory? | The file states `format_version` 5 and keeps the real value in `required_version`. | Raising `FormatVersion`: the controller takes the maximum over all nodes, so one node would lock the old binaries out in the middle of an upgrade. Only unknown fields: a8ff57eb calls that damage and advises emptying the directory. |
| Who owns a volume? | An empty file whose name has a random `side_id`, the store ID and a sync position. A rename needs no data block and cannot be torn. | The store ID alone: it changes at each start until the main store exists, and with each lost store. |
| How current is the position? | Every 100 ms, and at each start and stop. An image from the last 100 ms before a crash passes; the files that it deletes would be absent on one volume too. After a power loss, the unsynced rename widens that to the file system's commit interval. | In each commit: that would make the log wait for the other device, which is what the option is meant to end. |
| An older main store | Refuse, after marking the store as possibly outdated. | Starting and retaining the files as those of a lost store: a group with one replica is healthy at once, and the files would be discarded. |
| An empty mount point | Refuse. The operator creates `side/` on a new disk. | Repairing at once: it would fill the root file system below the mount point. |
| An empty data directory beside an owned volume | Refuse. Without the owner file, the files are retained as those of a lost store. | Adopting: it cannot be told from another node's volume, or from an unmounted data volume. |
| `--max-disk` | The sum, as before. | A cap for each volume: adoption would double what a node may take. |
| Same device? | One queue unless sysfs proves that no block device is shared, by the check of `--stamp-dir`. There are two accounts in any case, because project quotas give one device two limits. | `st_dev`: it differs between partitions of one disk. |
| Available bytes for placement | What fits until either volume is full, at the node's present ratio of inline to side bytes, and at most the larger volume's free space: two directories on one file system first showed 75 of 40 GiB. | The sum hides a full log device. The minimum lets a 50 GiB log device stop the copy of a 100 GiB group of side files. The side volume alone makes replicas move back and forth under inline load. |

## The move

The record names a current volume and an obsolete one. A move names the target as obsolete, copies, and exchanges the two names. Every start first removes from the obsolete
volume the files that the current one has too. Undoing and finishing are thus the same code, and no step removes a file that has no copy.

An interrupted move starts again from the first file. Skipping files of the right size would trust a partial `rsync` of recycled files, and then delete the source.

## Copies and images of the data directory

A copy's record names the volumes of its original. A review on real processes found that a copy, started with a side directory of its own, moved the original's
files away. The first fix looked for signs of a copy, and an exact image has none. Each row was reproduced by a test before its change.

| Fault | Change | Rejected |
|---|---|---|
| An image with an empty `--side-dir` emptied the original's volume. | No move removes files from a former side directory. The operator does. | The mount ID as proof of the original: a reboot changes it, and `--trust-disk` replaces it. |
| An image of an interrupted move undid that move, and so emptied the volume that the original had adopted since. | The undo requires that the target has only the owner files that the move gave it. A move compares the target's owner file with the main store before it copies. | No undo after a crash: a target that was too small would stay full. |
| A file copy without `--side-dir` took the volume over, after which the original was refused as older. | It is refused until the option names a directory. The check precedes the record's new origin, so it holds at every start. | Refusing the same path too: that is how a data directory moves to a new disk. |
| SIGTERM waited for the move, for up to 40 s. | The copy ends after the running files, and the next start undoes it. | |
| An image from between two renames of the owner file passes. | None. It is a known issue with a test. | A rename after each commit with a new reference: small writes of that commit would wait for the other device's journal, and a power loss would need a sync too. |

An exact image that is started with the original's side directory remains a limit.

## Tests on two volumes

The four crash enumerations of `logstore` run on both layouts. With a side volume they check about 6,800 images at 4,900 crash points, which adds 40 CPU-seconds to 175.
They found no fault, which was likely: the fault layer has always lost each directory's changes independently. In one run of 77 tests of `node` about full disks and crashes with a side directory,
the only failures were paths in test helpers. Seventeen of them now run on both layouts.
The fault layer has one space limit for both volumes, so only two tests on tmpfs fill one volume alone.

`chaos` with all faults and its side directories on tmpfs had no violation: 370 s on 5 nodes with 75 crashes, and, after the changes above, 165 s on 3 nodes with 34.
On a real process, SIGTERM ended a move of 20 files of 60 MiB after 0.35 s and 8 files.

## Not measured

The gain has not been timed on a real second device. [With the log on tmpfs](where-the-time-goes.md#the-same-at-commit-f0e027b3), an upper bound, the full load stays inside the latency bound.
