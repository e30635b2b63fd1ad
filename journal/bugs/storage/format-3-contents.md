# Directories of format 3 got contents of format 4

The lead's review found two such values, and an audit of all changes since 9e0eb49 found the rest.

## How it showed

Below cluster version 4 a node can go back to 9e0eb49, yet the new binary stored what that release does not define.

| Content | Effect in 9e0eb49 | Fix |
|---|---|---|
| The values `checked-end-boot` and `uncertain-end/GROUP/REPLICA` | None | [Removed](upgrade-last-frame.md). |
| The file `ballast.compaction` | It never releases that space, not even on a full disk. | It waits for format 4. |
| The tombstone of a replaced group, from a retirement without a readable replica | The salvage of a lost store does not list the group as deleted. | Below format 4 it is the tombstone of a deleted group. |

## Cause

Each writer checks the format itself, and no test looked at a directory of format 3.

## Cost

Until format 4, [a deleted group's keys may not be freed on a full disk](../full-disk/deleted-keys.md), and a store answers for a replaced group as for a deleted one.

## Tests

`TestDirectoryOfFormat3GetsNothingOfALaterFormat` runs real processes through a kill and a reboot, and compares the files, key prefixes and value names with
those of 9e0eb49. `node.TestRetirementWithoutAReplicaLeavesATombstoneOfFormat3`.
