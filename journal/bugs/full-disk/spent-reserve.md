# At zero free bytes, the reserve could run out

**Found** as a lead by an independent model reviewer of the storage fixes, and repeated on three processes with ext4 volumes of 128 MiB.
A program took all free space every 20 ms. After 1,335 fences, a truncation got 503. Without fences it committed, and freed none of its 20 MB within 10 s.
On volumes that were filled only once, it committed after 1,993 fences, and freed its space.

**Causes.** The ballasts are finite (I15), and two things spent them for good:

- Commands that free nothing, such as fences and cursor moves, used the same ballasts as a truncation.
- A rewrite returned its victim's blocks to the file system, where the other program took them before the ballast grew back.

**Attempt.** Growing `ballast.rewrite` right after each removal of a segment, with and without a sync of the directory, freed nothing in four runs of that case.

**Fix for rewrites.** On a full disk, a rewrite renames `ballast.rewrite` and overwrites it, and its victim becomes the next one. A file cannot be split, so a shorter
victim would shrink the reserve each time. A second rewrite therefore copies the entries back into the victim's file, and only that file's end is released.
Where an overwrite needs space, as on Btrfs, its failure selects the former release in steps; the victim still becomes the ballast.
Commits take 8 KiB steps of `ballast.start` first. Before, each new block cost them 1/32 of `ballast.rewrite`.

**Fix for commands.** The level `exhausted` also holds above `--max-disk`, where all commands can go on. A further level, which earlier releases read as `exhausted`,
begins when a quarter of `ballast.start` is spent. Leaders then refuse the commands that free nothing, and followers defer them. Stopping the commits that only save the peers' positions [was wrong](low-reserve-drops-peer-positions.md).
A lowest cursor of a group with `--truncate-consumed` may still advance by about a block, or to the end.
The level lasts while the file system is exhausted: without that, a follower with deferred fences spent its whole reserve after a truncation in 5 of 24 test runs, and with it in 0 of 48.

**Results** on three processes, with all free space taken every 20 ms and half of 40 MB truncated:

| Case | Before | After |
|---|---|---|
| ext4, XFS, Btrfs | 1 of 9 nodes freed that half in 30 s | All did |
| Fences first, ext4 | 503 after 624 fences, also for the truncation | `disk_full` after 354; the truncation freed its space, also on XFS and Btrfs |

**Limits.** Votes, truncations and catalog changes still take new blocks, which only freed space replaces. A program that takes each block
in the moment between its release and the write can starve them, and on Btrfs a rewrite too.

**Tests.** `node/reserve_test.go` and `logstore/reserve_test.go`.
