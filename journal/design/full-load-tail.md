# The full load's tail

This continues [time division](time-division.md). **The full load still misses the latency bound.** Cells are MiB/s@p99 in ms, and "m" is the median of the slices' or seconds' p99.

## Problem and method

The full load gave 338 to 436 MiB/s at a p99 of 90 to 151 ms, against 223@36 for release a8ff57eb. A temporary trace recorded each phase of a commit, and each bulk write, truncation, sync,
rewrite, checkpoint and collection. Variants took turns in slices of 512 ms within one run, so that they met the same phases of the device. Each series had its own VM, with three nodes on one disk.

## Where the time goes

Unchanged code, one run each, on a quiet host.

| | Unchanged, 60 s | No rate limit, 50 s | Nor rewrites, 50 s |
|---|---|---|---|
| Result | 458@87 | 424@124 | 498@118 |
| Each second's p99 in the first 13 s; in the worst second | 27 to 44; 184 | 26 to 31; 225 | 25 to 31; 200 |
| Seconds with a p99 above 45 ms | 16 | 19 | 18 |
| A commit, mean (p99): encoding; frame; record; publication | 0.3 (1); 3.0 (14); 1.1 (7); 0.5 (2) | 0.3 (1); 2.8 (19); 1.5 (13); 0.5 (1) | 0.3 (1); 3.0 (16); 1.3 (9); 0.5 (2) |
| The slowest 2% of the commits: frame; record; publication | 16; 7; 1 | 21; 13; 1 | 19; 9; 1 |
| Third syncs; sorts | 0; 0 | 0; 0 | 0; 0 |
| % of the slowest commits, and of the others, that overlap a discard | 39, 29 | 64, 28 | 50, 24 |
| A rewrite | 35, 26 | 52, 20 | |
| A checkpoint | 7, 2 | 4, 2 | 9, 3 |
| A flush of Pebble | 4, 4 | 7, 4 | 5, 2 |
| A collection | 8, 6 | 5, 7 | 10, 6 |
| A stall of the client | 2, 1 | 0, 1 | 0, 1 |

The tail has three parts.

1. **Slow phases of the device.** They start after 13 to 22 s, last 2 to 20 s, and need neither rewrites nor the rate limit. All requests of all nodes then stop together for 10 ms or more.
   Slices without imports had 24 ms in those seconds, but slices at 170 MiB/s had 78. The main job has far fewer of them, and more when no file is recycled.
   My guess is that the host writes back the blocks that the guest has newly allocated. The guest cannot check that.
2. **The scheduler amplified them.** Its pause credit was soon spent, so bulk I/O resumed inside slow commits, and each remaining pass waited for it: 330@101 in such seconds, against 276@62 with a pause that lasts.
3. **The other seconds have no slack.** Small writes alone take 17 to 20 ms at the p99, of which 4 to 5 are outside the node. Ticks add 7 ms, and a missed tick 8 more.

## Each change by itself

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| A pause until the commit ends | Full: slow seconds; others | 330@101; 492@41 | 276@62; 473@34 | While the device stalls |
| A commit that missed its tick starts at once | Full | 513@35 | 541@28 | If it missed by under 4 ms, and slow commits are rare |
| A gap as long as a large entry's commit | Batch flood | 447@31 | 337@23 | As the next row |
| Bulk writes take a fifth of the allowed wait, not 0.3 | Batch flood; record flood | 343@28; 406@23 | 326@23; 400@18 | Yes |
| Write-back during the copy, in steps of 512 KiB | Batch flood with that gap, two VMs | 337@23, 294@28 | 395@23, 357@26 | Yes |
| 12 recycled segments instead of 4 | Batch flood, discarded MiB/s, separate runs | 159 | 10 | Yes |
| Ticks of 4 or 6 ms | Full | 513@35; 610@28 | 459@32; 526@27 | No |
| The append tick 3.5 or 1 ms before the disk's | Full | 513@35; 610@28 | 522@35; 562@35 | No |
| A bound of 3 or 4 MiB; ticks of 10 ms | Main job | 758@22 | 781@24, 731@29; 760@22 | No |
| File syncs, truncations and links wait for the commit | 6 nodes | 443@27 | 421@28 | No |

With the first two rows, 6 nodes with small files gave 450@22 in one series. The conditions in their last column come from the model, in which the unconditional forms starve bulk I/O
beside slow syncs and desynchronize 12 nodes. They were not timed in that form.

## Turns instead of ticks

Commit 50d0363a has this design, and f0e027b3 removes it. A commit's end refills the queue up to the bound, and the next commit starts at once. It needs no wall clock, and the bound follows the writes' wait.

| Load, in alternating slices | Ticks, with the first two changes | Turns |
|---|---|---|
| Main job | 709@20 | 2 MiB: 638@16; 4 MiB: 748@21; 6 MiB: 786@29 |
| Full load without its slow seconds, two runs | 486@35 (m30); 610@28 (m27) | 2 MiB: 457@36 (m23); 436@31 and 480@28 (m21) |
| 6 nodes | 450@22 | 1 MiB: 383@17 |
| No recycling | 450@24 | 2 MiB: 363@36 |
| **Whole runs** | **Unchanged code** | **Turns, with the other changes** |
| Full load, 55 s | 443@100, 356@70 | 418@52, 407@73, 454@31 (the last two with variants) |
| Main job, 25 s; 6 nodes, 8 s | 759@21; 448@26 | 737@29; 405@23 |

Turns lower the typical second's p99, but not the pooled one, and cost goodput. I had written their whole controller before I compared the pooled figures.

## Trading goodput for the bound failed

A limiter suspended bulk I/O for 2 s whenever a limit just below the throughput did not help, and the bound could fall to a quarter of a request. It passed most of the model.
On a host that withheld 5 to 27 vCPU-seconds, the full load gave 198@80, against 354@215 with the low bound alone, and the main job 163@100. Replicas lagged by 5 to 13 s.

- Recycled files expire after 4 s, so each deep cut freed the pool, at 370 to 480 MiB/s of discards, and the restart allocated it again. Both stall the device. Writes stayed late at 13 to 37 MiB/s.
- Uploads omit a follower that pauses, and it then has to fetch. Slices without imports alone caused a lag of 2.9 s. A rate limit on one node probably caused the lag of 6.3 s in the same way.

So a deep cut needs a pool that outlives it, and nodes that cut together. Without recycled files nothing was gained either: a limit of 250 MiB/s gave 178@31, against 485@29.

## The rate limit and the model

Trials now come at least every 50 s. That would double their stalls under a quota, so all but the first end at one late interval instead of three.
In the model, a trial of three intervals had raised the p99 of 20 s from 16 to 49 ms. A real quota was not measured again.

The model's goroutines now act in separate nanoseconds, so each scenario has one result. Some are close to their limits, and small changes move them far:
"12 nodes" has a p99 of 10.2 ms with a limit at 0.88 of the capacity, and 12.6 with 0.87. The test allows 12.
