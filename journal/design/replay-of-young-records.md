# Replay of young small records

Until the [sort](one-scheduler.md), a group's small entries lie between those of other groups, so each costs one read.
In a profile of a cached replay, `pread` took 38% of the node's CPU time. Cold, each record is one request to the device.

`BenchmarkReplay` has the load: 200 groups, one 256 B record per entry, one reader. The table has thousands of records/s, as the
median of 7 alternating runs with 2,500 records per group. The machine was shared, and the nodes had a raised priority.

| | Cached | Cold, one group | Cold, 20 groups |
|---|---|---|---|
| 99022a9 | 391 | 371 | 411 |
| Serial reads with a prefetch | 190 | 53 | 51 |
| **Up to 512 spans read ahead on 8 goroutines (c4626be)** | 207 | 61 | 82 |
| The same, but serial after the first cold read (not committed) | 201 | 52 | 51 |

**The gain is small, and 99022a9 remains 2 to 7 times faster.** I expected the cached rate to reach about 260; why it does not was
not found. At a load average of 130 and normal priority, the read-ahead lost: 121 against 141 cached, and 49 against 62 cold.

The cold rate of one group never exceeded 63,000, which is probably the device's request rate. Only fewer requests would help.
Reading across the gaps was not built: they are about 60 KB here, so it would read 200 times the records' size. Sorting earlier was not tried.

## A replay starts the sort

A segment counts its reads of less than a page. Once it has had one for every four pages, and the log has started no segment for 4 s,
the sort waits neither for its minute nor for eight segments. Reads from before the checkpoint do not count, so tailing readers cause no copy.

Quiet machine, 5,000 records per group, thousands of records/s. The first row is one run with 2,500.

| | Cached | Cold, one group | Cold, 40 groups |
|---|---|---|---|
| Without it | 210 | 82 | 106 |
| During the first pass over the groups | 214 to 300 | 57 to 82 | 85 to 176 |
| After it, four runs | 486, 323, 376, 290 | 256, 205, 159, 220 | 294, 268, 246, 190 |

**The first pass is still as slow as before, and cold replays remain below 99022a9's 371 to 411.** The sort takes several seconds, and the open
segment, a fifth of this log, is never sorted. A log that starts a segment every 4 s still waits a minute.

Sorting any idle log at once (not committed) had not started 20 s after the last write, and was dropped.
