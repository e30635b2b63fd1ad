# Where the main job's time goes

## The question

On one machine the disk limits the main job. On 300, each disk carries a twentieth of what it can, and [the earlier run](three-hundred-nodes.md)
recorded only totals. Which phase of an import takes the time there, are the machines busy or waiting, and why do the last ones finish last?
Only separate machines have the links, the round trips and the uneven hosts that decide this.

## Method

Commit a8ff57eb on 300 VMs with 4 cores in 3 zones, and 30 client VMs with 4 cores. 20,000 groups (a fifth with 5 replicas) took 150,000 small writes/s
while the clients imported 256 GiB in files of 8 to 64 MiB, with truncation. Each client had a fixed share of the bytes and of the imports in flight.
The same cluster then ran the job with 1,200 in flight. Each column is one run.

The binary had two temporary additions: `bench` stopped importing after its share, and it and `transfer.Stage` logged the time of each step of each import.
Every machine sampled `/proc/stat`, `/proc/diskstats` and `/proc/net/dev` every 2 s. Just before, `bench link` measured plain TCP in both directions at once, and `dd` the disks.

**The hosts were oversubscribed.** They withheld a median of 17% of a node's CPU time and up to 66%, against 2% and 20% in the earlier run, which reached 4,520 MiB/s.
The nearly idle cluster's p99 was 67 ms instead of 15. So these figures show the system on uneven machines, and do not compare with that run.

**Neither job finished within its window,** which I had sized from the earlier run. Times after the window are projected from each client's mean rate, and marked so.

## The table

| | 200 in flight | 1,200 in flight |
|---|---|---|
| **Limit:** 256 GiB over the clients' 7,995 MiB/s of plain TCP. The nodes' links would need 11 s for 3.3 replicas, and their disks 1.6 s. | 33 s | 33 s |
| **Time:** half of the bytes on every replica; 80%; 90% | 50 s; 77 s; over 90 s | 21 s; 38 s; 54 s |
| On every replica when the window ended | 88.6% at 90 s | 92.5% at 60 s |
| Time over the limit, up to 80% of the bytes | 2.9 | 1.4 |
| **Phases:** half of the clients; 90%; the last | | |
| Had started their last file | 81 s; over 90 s | 30 s; over 60 s |
| Had sent their last byte | 87 s; over 90 s | Over 60 s (13 of 30 by then) |
| Had their last acknowledgement | 88 s; projected 130 s; projected 394 s | Over 60 s (13 of 30); projected 76 s; projected 119 s |
| Had every file on every replica | Over 90 s (13 of 30) | Over 60 s (12 of 30) |
| Long tail, from 90% to the last | Projected 264 s | Projected 43 s |
| **One import:** median; p99 | 1.3 s; 16 s | 3.8 s; 34 s |
| Until its first byte | 44 ms; 1.0 s | 113 ms; 29 s |
| From its first byte to its last | 863 ms; 13 s | 2.1 s; 19 s |
| From there to the acknowledgement | 262 ms; 4.0 s | 450 ms; 4.6 s |
| From there to the last healthy replica | 22 ms; 7.8 s | 37 ms; 14 s |
| **One small write:** median; p99 (before the imports) | 15 ms; 129 ms (11; 102) | 24 ms; 182 ms (14; 127) |
| **A node's cores,** mean of the first 80 and 54 s: sidelog; tunnel and kernel; withheld; idle | 16%; 18%; 21%; 46% | 16%; 20%; 21%; 43% |
| A client's cores, likewise | 21%; 15%; 24%; 40% | 23%; 17%; 21%; 39% |
| Sending: a client's rate, of its plain TCP | 94 MiB/s, 35% | 154 MiB/s, 58% |
| Receiving: a node's rate, of its plain TCP | 31 MiB/s, 11% | 52 MiB/s, 19% |
| On disk: time with a request in flight; bytes, of the disk's rate | 56%; 2% | 56%; 3% |
| **A leader's time for an upload:** waiting for admission | 1% | 32% |
| Waiting for the client's bytes | 38% | 41% |
| Waiting for the slowest follower to take a chunk | 39% | 17% |
| Waiting for the followers' last chunks and syncs | 16% | 8% |
| Waiting for its own disk | 5% | 2% |
| Hashing, and opening the transfers | 0.6% | 0.3% |
| **Why the last were last** | Slower machines. The three last clients lost 45 to 65% of their CPU time, and the very last had 32 MiB/s of plain TCP. | The same clients, and a queue: 131 of the 269 unfinished imports were for the 10 hot groups, which get a tenth of the files. |
| Elections; leadership transfers; failed requests | 0; 3,178; 0 | 0; 2,554; 0 |

`verify` found no orphan, dangling reference or drift in 68,000 replicas. Three of `bench`'s checks failed, none by a wrong byte: one read timed out, and in each run
one hot group had a follower that was still behind at the end. For 6 and 18 imports, `bench` could not confirm every replica within 30 s.

## What it says

The machines mostly wait, so coordination comes first. In the order of the time at stake:

1. **An upload runs at the rate of its slowest machine,** of 4 or 6. The leader waits for followers for 55% of an upload's time. The trace does not show how much of that a quorum needed.
   The median upload had 27 MiB/s with two followers and 19 with four, on links of 270. With a fixed number in flight, that rate is the goodput:
   six times as many in flight gave twice the goodput up to 80% of the bytes. A leader could serve a slow follower from its own staged file instead of holding the client back.
2. **Pacing holds back links that are nearly idle.** `link_in` limited a node for 15% of the time and `link_out` for 10%, at 11% utilization. The delay that they react to probably came from
   withheld CPU time, which less bulk traffic does not reduce: the p99 was 102 ms before any import.
3. **Fixed shares make the tail.** `--shard I/N` divides a job as `bench` does here, so the slowest importer decides when it ends. Importers that take groups from one list would not have this tail.
4. **Hot leaders queue.** With 1,200 in flight, an import to a hot group took 17 s at the median, and the slowest 1% of the uploads spent 69% of their time waiting for admission.
   The busiest nodes sent 155 to 191 MiB/s, because a leader sends every byte 2 or 4 times. Forwarding along a chain would halve that or better.
5. **Leaderships move 35 to 43 times a second** when many hosts are slow at once. What that costs was not measured.

Computing and disks are not the limit at this size: hashing takes 0.1% of an upload's time. They are on three nodes with one disk, which has [its own table](#three-nodes-on-one-disk).

Wrong guess: that a window of 1.5 times the earlier run's duration would be enough.
A repetition should run until the job ends.

A later table for [30 machines](imports-on-separate-machines.md#where-the-time-goes) has a job that ran to its end.

## Three nodes on one disk

The main job at commit e49ae43c, on an otherwise idle VM with 32 cores: three windows of 60 s that alternate with a8ff57eb ([later loads](figures-before-the-final-code.md#main-job)).
A script read `/proc/stat`, `/proc/diskstats` and the nodes' `/metrics` at both ends of each window. The host withheld 71, 6 and 2 vCPU-seconds from the three rounds.

The limit is counted twice. The **model** ran for 8 s just before the job: three processes that write, sync, rename and recycle files of 8 to 64 MiB beside a log with 20,000 writes/s
and two syncs per commit, under time division, without Raft or a network. Its figure is the median of three slices of 0.5 s, so it does not see the disk's drift during the window.
The **probe** is the best of `bench`'s plain writers, divided by 3 replicas.

| | Run 1 | Run 2 | Run 3 | a8ff57eb, run 3 |
|---|---|---|---|---|
| **Goodput,** MiB/s: acknowledged and on all replicas | 578 | 698 | 704 | 614 |
| **Limit,** MiB/s: model; probe | 674; 1,388 | 852; 1,127 | 796; 1,091 | 869; 1,143 |
| **One import:** median; p99, s | 11.8; 18.4 | 10.5; 14.7 | 9.7; 15.7 | 12.0; 15.2 |
| **One small write:** median; p99, ms | 13.0; 25.1 | 11.7; 23.3 | 11.6; 21.5 | 8.4; 17.9 |
| The same before the imports | 8.3; 14 | 5.7; 9 | 4.9; 8 | 2.8; 6 |
| **The machine's cores,** %: user; kernel; idle; withheld | 10; 9; 79; 3 | 10; 9; 81; 0 | 10; 9; 81; 0 | 17; 14; 69; 0 |
| Cores of all nodes; of the client | 4.2; 1.5 | 3.9; 1.4 | 3.9; 1.4 | 7.6; 2.5 |
| **The disk:** time with a request in flight; idle, % | 92; 8 | 96; 4 | 96; 4 | 96; 4 |
| MiB/s written; MiB/s discarded; flushes/s | 1,761; 89; 756 | 2,123; 107; 786 | 2,146; 95; 780 | 1,881; 102; 1,530 |
| Time in which a node's disk bound held bulk writes back, % | 97 | 96 | 99 | 100 |
| **A leader's time for an upload,** mean, s | 11.8 | 10.0 | 9.6 | 11.1 |
| Of that, waiting for admission, % | 89 | 89 | 89 | 89 |
| Mean wait of a chunk, ms: for the disk; for a follower's receive buffer | 26; 17 | 21; 14 | 23; 14 | 24; 15 |

The disk is the limit: it is almost never idle, bulk writes almost always wait for it, and four fifths of the cores are idle. An import's latency is the queue of 200 in flight,
and an admitted upload takes 1.0 to 1.4 s. The goodput is 15 to 26% above that of a8ff57eb in the two quiet rounds, not twice as high; the release did better on this VM than in earlier series.

**Open: the full load's tail.** Its p99 was 90 to 151 ms, against 36 for the release and 16 to 17 before the imports, with 70% of the cores idle. The thirds of its windows had
559, 298, 450; 452, 374, 187; and 559, 269, 408 MiB/s, so the first 20 s are the best, and the short runs that chose the controller could not show this. The disk discarded 171 to 199 MiB/s,
and the model had 584 to 816 MiB/s at 11 to 15 ms. Neither the seconds' latencies nor the commits' phases were kept, so the cause was [found later](full-load-tail.md).

Not measured: an admitted upload's split between the client, the followers and the disk; CPU time of leaders and followers apart; the model over 60 s.
600,000 writes/s, uniform writes and the peers were planned, but the release's slow verification used their time.

### The same at commit f0e027b3

The same script and kind of VM, three rounds that alternate with a8ff57eb. No host was starved: it withheld 5, 3 and 3 vCPU-seconds from this commit's rounds, and 7, 23 and 7 from the release's.
Each cell has the three runs of 60 s.

| | Main job | a8ff57eb | Full load | a8ff57eb |
|---|---|---|---|---|
| **Goodput,** MiB/s | 722, 665, 721 | 653, 498, 531 | 372, 395, 407 | 187, 203, 172 |
| Its lowest third of the window | 696, 631, 693 | 457, 496, 521 | 279, 296, 248 | 63, 88, 99 |
| **Limit,** MiB/s: model | 898, 861, 837 | 1,268, 780, 757 | 886, 848, 803 | 1,199, 715, 686 |
| Probe | 1,278, 1,127, 1,146 | 1,752, 1,100, 1,047 | | |
| **One import,** s: median | 8.8, 9.5, 10.0 | 9.4, 14.7, 11.5 | 17.6, 16.8, 13.0 | 15.0, 16.2, 14.7 |
| p99 | 19, 18, 17 | 29, 21, 26 | 29, 29, 38 | 46, 51, 60 |
| **One small write,** ms: median | 11.8, 11.8, 11.5 | 6.7, 6.7, 8.2 | 15.0, 15.7, 15.7 | 8.7, 9.6, 9.3 |
| p99 | 21, 22, 20 | 26, 29, 19 | 43, 39, 377 | 37, 209, 48 |
| p99.9 | 27, 31, 24 | 51, 101, 25 | 69, 71, 762 | 67, 446, 77 |
| p99 before the imports | 9, 9, 9 | 5, 5, 6 | 17, 17, 17 | 32, 15, 12 |
| p99 of the median second | | | 31, 29, 29 | 30, 29, 30 |
| p99 of the worst second | | | 86, 95, 823 | 93, 528, 83 |
| Seconds with a p99 above 50 ms | | | 8, 4, 11 | 4, 6, 13 |
| **Cores** of all nodes | 4.3, 4.0, 4.0 | 7.8, 7.3, 7.6 | 6.6, 6.6, 6.5 | 17.0, 17.4, 17.4 |
| Idle share of the machine, % | 83, 84, 84 | 68, 70, 69 | 74, 74, 74 | 36, 34, 34 |
| **The disk:** time with a request in flight, % | 93, 92, 93 | 95, 94, 96 | 83, 86, 86 | 85, 87, 88 |
| MiB/s written | 2,196, 2,045, 2,204 | 2,022, 1,566, 1,639 | 1,292, 1,358, 1,403 | 788, 803, 709 |
| MiB/s discarded | 100, 100, 94 | 129, 88, 102 | 142, 102, 104 | 169, 175, 173 |
| Flushes/s | 814, 800, 812 | 2,225, 2,033, 1,624 | 846, 737, 760 | 1,916, 1,705, 1,770 |
| Time in which a node's disk bound held bulk writes back, % | 97, 97, 97 | 100, 100, 100 | 87, 95, 94 | 93, 98, 95 |
| **A leader's time for an upload,** mean, s | 9.5, 10.1, 9.3 | 9.5, 13.3, 12.5 | 16.5, 16.8, 15.8 | 20.7, 19.8, 18.5 |
| Mean wait for admission, s | 8.4, 8.9, 8.3 | 8.4, 11.7, 11.1 | 15.2, 15.0, 14.2 | 20.7, 18.6, 18.5 |
| Mean wait of a chunk for the disk, ms | 21, 21, 20 | 18, 24, 26 | 36, 36, 36 | 59, 65, 71 |

The disk is still the limit. The full load misses the bound even in its median second, so [the disk's slow phases](full-load-tail.md) are not its only obstacle.
With the log on tmpfs and the side files on the same disk, it had 808, 811 and 781 MiB/s at a p99 of 14 ms over 25 s, and no second's p99 was above 17 ms. That is an upper bound for a second device,
and its window is shorter: the first 20 s on the shared disk had 472, 457 and 543 MiB/s.

The time sufficed for only two runs with linking consumers and one with 600,000 writes/s. Uniform writes and the peers were not measured.

## The final code

Commit 5dbae55d, with the same method and kind of VM: rounds that alternate with a8ff57eb, and windows of 60 s. **The host was starved in most of them** (last row). The third run of the full load is from another VM. The model now runs five slices of 0.8 s
(`diskmodel -rounds 5 -window 0.8s -defaults fill=1,inflight=2048 H:hold=1,align=1,interval=8ms`, with `rate=150000` for the full load).

| | Main job | a8ff57eb | Full load | a8ff57eb |
|---|---|---|---|---|
| **Goodput,** MiB/s@p99 in ms; bold is outside the bound | 755@21, **447@65**, **621@37** | **518@25.1**, **154@1,532**, **228@38** | **124@623**, **203@541**, **389@33** | **71@timeout** |
| Its lowest third of the window | 651, 414, 557 | 313, 14, 61 | 100, 138, 368 | 10 |
| **Limit:** model, MiB/s@p99 | 1,030@11, 504@17, 687@12 | 1,263@10, 198@32, 523@17 | 906@11, 458@17, 902@16 |  |
| Probe, MiB/s | 1,425, 1,082, 1,120 | 1,569, 637, 827 |  |  |
| **One import,** s: median | 9.6, 15.3, 10.2 | 9.1, 19.8, 14.9 | 25.6, 24.6, 19.1 | 39.3 |
| p99 | 17, 23, 19 | 38, 61, 55 | 57, 47, 28 | 62 |
| **One small write,** ms: median | 11, 12, 12 | 7.6, 295, 7.9 | 35, 17, 14 | timeout |
| p99.9 | 100, 127, 233 | 51, 2,327, 67 | 1,163, 930, 61 | timeout |
| p99 before the imports | 8.0, 12, 8.9 | 5.2, 831, 10 | 1,278, 17, 17 | 136 |
| p99 of the median second | 20, 22, 21 | 19, 813, 26 | 83, 38, 24.9 | timeout |
| p99 of the worst second | 126, 153, 279 | 57, 2,687, 79 | 1,343, 1,073, 78 | timeout |
| Seconds with a p99 above 25 ms | 4, 18, 5 | 13, 60, 30 | 60, 47, 29 | 60 |
| Above 50 ms | 1, 6, 3 | 3, 60, 4 | 57, 21, 2 | 60 |
| **Cores** of all nodes | 4.2, 3.6, 3.8 | 7.2, 3.7, 6.1 | 7.0, 6.7, 7.3 | 6.4 |
| Of the client | 1.5, 1.3, 1.4 | 2.3, 1.4, 2.0 | 2.3, 2.3, 2.4 | 2.0 |
| Idle share of the machine, % | 84, 84, 85 | 70, 49, 72 | 49, 70, 70 | 23 |
| **The disk:** time with a request in flight, % | 92, 91, 92 | 94, 95, 91 | 84, 90, 88 | 74 |
| MiB/s written | 2,305, 1,383, 1,908 | 1,600, 580, 750 | 551, 787, 1,345 | 339 |
| MiB/s discarded | 110, 153, 113 | 143, 228, 121 | 84, 119, 99 | 247 |
| Flushes/s | 915, 1,001, 857 | 2,011, 123, 1,990 | 665, 1,248, 1,446 | 139 |
| Time in which a node's disk bound held bulk writes back, % | 95, 91, 96 | 100, 84, 96 | 92, 97, 86 | 47 |
| **A leader's time for an upload,** mean, s | 9.1, 15.1, 10.5 | 10.3, 23.5, 17.5 | 26.7, 23.4, 17.2 | 6.0 |
| Mean wait for admission, s | 8.1, 13.5, 9.2 | 9.3, 22.5, 15.5 | 26.9, 22.1, 15.1 | 7.1 |
| Mean wait of a chunk for the disk, ms | 19, 32, 23 | 27, 93, 47 | 125, 75, 30 | 113 |
| Largest RSS of a node, MiB | 363, 361, 363 | 464, 674, 503 | 1,221, 1,265, 1,006 | 1,898 |
| vCPU-seconds that the host withheld | 1, 60, 1 | 1, 1,130, 137 | 1,176, 179, 1 | 1,815 |

Only the runs with 1 in the last row describe the code. In them the disk is still the limit: it has a request in flight 88 to 92% of the time, and at least 70% of the cores are idle.
The main job's p99 of 37 ms comes from three seconds above 50 ms, as did 502 ms in a run of aa466f36 without withheld time. No per-second disk figures were kept, so slow phases of the disk are a guess.

Before this series, aa466f36 ran against itself without the low-latency mode (f074493c reverted). Only the third round had a quiet host, so these are single runs, and the mode stayed on that weak evidence:

| | With the mode | Without | a8ff57eb |
|---|---|---|---|
| Main job, 60 s (model) | 547@502 (668) | 480@315 (786) | Starved |
| Small files on 6 nodes, 10 s | 349@23 | 343@26 | 293@22 |
| Flood of batches, 10 s | 287@24 | 348@25.0 | 206@23 |

Wrong guess: that a fresh VM stays quiet. Two series lost about 30 of 65 minutes, and a test of the withheld time before the second did not predict it. So most loads have one run, and TLS, mixed sizes,
the urgent job, single operations and idle groups have none.
