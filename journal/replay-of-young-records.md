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
