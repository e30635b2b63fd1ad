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

A review on real processes found that a copy of the data directory, started with a side directory of its own, moved the original's files away, even if the
start was then refused as older. The source now stays if the main store is lost, has another origin or is behind the owner file, or if the target has an owner file.
The origin alone is not enough, because a refused start records the new one. A current disk image with an empty target still moves the files.

## Not measured

The gain has not been timed on a real second device. [With the log on tmpfs](where-the-time-goes.md#the-same-at-commit-f0e027b3), an upper bound, the full load stays inside the latency bound.
