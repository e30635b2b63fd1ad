# Without free inodes, truncations and starts hung

Found by an independent model tester of storage.

## How it showed

On ext4 with one inode per MiB, records of 300 KiB used every inode while 150 MiB were free. The next segment or start then waited for
space for ever, and so did the truncation that would have freed inodes. A leader without a free inode kept its group, and refused every import.

## Cause

The space levels and all ballasts counted only bytes.

## Fix

`storage/disk/inodes.go`. The levels apply to the inodes too, with the thresholds of a disk that has 1 MiB per inode. Each side file reserves
one, so a burst between two polls cannot pass the reserve. The existing reactions follow: leaderships move, and `status` shows the level.

Another program can still take the rest. From format 4 on, `ballast.inodes/` holds up to 32 empty files, and a write that finds no free inode removes one.
A start with fewer than 16 free inodes keeps Pebble's new files in memory, as on a full disk.

## Cost

Imports stop while about an eighth of the inodes is free, or about 1,024 on a large file system. Each poll makes one more `statfs` and lists one directory.

## Tests

`node.TestRestartAndTruncateWithoutFreeInodes`, `node.TestLeaderWithoutFreeInodesHandsItsGroupOver`
