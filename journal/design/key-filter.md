# A Bloom filter in front of the key table

## Problem

After [the deep pipeline](keyed-appends.md), one group took 24,000 to 59,000 keyed appends/s, against a goal of 120,000. The rate also fell as a node's keys grew.
CPU time of the leader in µs per append, from profiles of 5 s on the shared machine under load, with about a million keys. The first four rows are each serial for a group.

| | Before | Sorted lookups | Filter |
|---|---|---|---|
| Key lookup | 15.9 | 10.1 | 0.6 |
| Worker: sequence, apply, three maps of pending keys | 5.8 | 5.9 | 5.4 |
| Committer: two Pebble rows per key | 3.3 | 3.5 | 3.7 |
| Stream receiver | 2.7 | 2.4 | 2.2 |
| Flush and compaction | 6.4 | 5.1 | 3.6 |

Nearly every lookup is of a new key. To say so, Pebble searches each memtable's skip list (3 µs), opens a table in each of up to 12 sublevels and the
levels below (4 µs), tests their filters, and reads a data block of the last level, whose filter `Get` ignores. The last two grow with the keys.

## Options

| Option | Judgment |
|---|---|
| One iterator over sorted hashes, with the last level's filters | Built again, and dropped again. I expected 3 µs. The skip lists and the tables' filters are cache misses that no order avoids: 3 µs each. |
| That on several goroutines | Not built. It keeps the CPU time, and does nothing for many groups with short queues. |
| A filter or hash set for each led group | Not built. It needs a memory budget across groups, a scan after each election, and its own argument for snapshots and leader changes. |
| **One Bloom filter for the store** | Chosen. It is below `Store.GetKey`, so the replica's logic is untouched, and nothing is stored. |

- The only claim to prove is that the filter has every key of a complete write; `key_filter.go` has the argument. A leader finds the keys of incomplete writes in memory, as before.
  A crash loses the filter, and a store without one asks Pebble.
- The size is fixed, a sixteenth of the main store's memory: 12 MiB by default. By calculation, 2% of the new keys pass it at 10 million keys, 10% at 20 million and 40% at 40 million.
  Beyond that the gain fades, and the answers stay right.
- One rule covers the first build and the removal of pruned keys: build after 10,000 futile lookups, plus an eighth of the rows of the last scan. A scan takes 0.4 µs per row,
  so builds add at most a third to the futile lookups' cost. A node without keyed load has no filter. The previous filter answers during a build.
- Duplicates still cost a Pebble lookup.

## Pruning

A deletion is conditional, because the key may have been used again since the scan. The committer checked each with a `Get`, 128 rows to a commit, so with
commits of 5 ms it could delete 13,000 keys/s. It now moves one iterator, and a write covers 2,048 scanned rows, which bounds its cost however sparse the deletions are.
One run each on an in-memory file system, with a million keys; CPU time of the committer:

| | Before | After |
|---|---|---|
| Delete 750,000 keys | 9.3 µs per key, 11,720 commits of 0.6 ms | 3.2 µs per key, 856 commits of 2.8 ms |
| Delete 4,464, an hour of a week | 38 µs per key, 70 commits, the longest 23 ms | 40 µs per key, 442 commits, p99 4 ms |

## Results

Thousands of keyed appends of 100 bytes per second, and the CPU time of three nodes with four cores each. A separate, quiet machine, three alternating runs.
One group has 4,096 calls in flight. From second 10, a second cluster with 200 groups and 8,192 calls runs on the same disk. No append failed.

| | Before | After |
|---|---|---|
| One group alone, seconds 0 to 10 | 72; 74; 82 | 151; 149; 150 |
| One group beside the second cluster, seconds 10 to 20 | 44; 47; 45 | 109; 108; 90 |
| The same, seconds 20 to 70, up to 5.5 million keys | Not run | 59; 59; 60 |
| 200 groups, their first 10 s | 122; 137; 135 | 160; 182; 161 |
| 200 groups, µs per append at about a million keys | 101; 95; 100 | 56; 46; 49 |
| 200 groups, seconds 50 to 60, about 7 million keys | Not run | 122; 126; 130 |

So the goal of 120,000/s holds for 10 s on a disk of its own, and was not shown for a minute. From about 3 million keys, both clusters slowed at the same moments while their
CPU time per append hardly rose. I infer that compactions of six nodes saturated the one disk. 200 groups kept 0.69 to 0.81 of their first rate at 7 million keys; no run reached 10 million.
Pruning starts at second 60, so the first 20 s time the filter by itself. Pruning was not timed by itself: four runs on the shared machine differed by less than their noise.

## What is left

Plain appends to one group reached 530,000/s on the shared machine, at 4 µs for all three nodes against 45. A keyed append is a batch of its own, and costs
each replica two Pebble rows and their compaction. Storing only the sequence in the row by hash would halve those bytes, but is a new stored format.
Keyless conditional appends are still limited to 64 per commit.

The driver of these runs is `internal/tools/keybench` in commit 405fd193.

## Later attempts

Thousands of keyed appends per second on three nodes with four cores. **Each row is one run**, so only the first change, which also removes code, was kept.

| One group, 25 s | Each 5 s |
|---|---|
| Before (its host withheld 98 vCPU-seconds) | 110, 110, 103, 96, 125 |
| **No map of unsaved keys in the log; a read indexes the pending writes** | 140, 134, 137, 136, 137 |
| That, with memtables of 32 instead of 8 MiB | 133, 144, 122, 116, 128 |
| That, with a level 0 threshold of 48, and tables that end at the key index | 142, 154, 158, 160, 153 |

- Compactions rewrite about 950 bytes per key up to 4 million keys, and 250 with either setting. The threshold also makes every cold read and every checkpoint
  search four times as many tables, and the memtables enlarge the WALs that a full disk must hold. Neither seemed worth a seventh of this rate.
- A commit writes its key rows up to four times: in the transaction, in the next one's summary, and twice in the tail file. Changing that is a new format.
- 200 groups made 198,000/s at 2 million keys, 144,000 to 163,000 from 6 to 9 million with a dip to 119,000 before, and 99,000 in the last 5 s before the first minute ended.
- Deleting runs of the key index as ranges was built. Both it and its control ran on a starved host, at 38,000 to 92,000/s, so it was dropped. No rate beyond a minute is known.
