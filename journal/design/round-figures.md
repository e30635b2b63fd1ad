# Figures of each release

## After the single scheduler

Three series on otherwise idle 32-core VMs, each of three rounds that alternate with e5d310c. Cells are MiB/s at a p99 in ms.
[full-figures.md](full-figures.md#main-job) has the whole last series.

| Load | Window, s | Commit | Its runs | e5d310c |
|---|---|---|---|---|
| Defaults | 10 | 73af411 | 872 at 15, 784 at 14, 768 at 15 | 773 at 17, 665 at 21, 742 at 14 |
| Full load | 10 | 73af411 | 629 at 22, 568 at 23, 405 at 25 | 571 at 33, 606 at 28, 561 at 27 |
| `--link-rate 1000` | 10 | 73af411 | 104 at 16, 84 at 37, 105 at 15 | 0 at 121, 40 at 20, 35 at 22; 39 to 58 sent |
| Full load | 9 | 9ab0d8f | 608 at 27, 542 at 24, 486 at 22 | 623 at 43, 515 at 26, 538 at 25 |
| `--flood records` | 5 | 9ab0d8f | 386 at 18, 349 at 18, 348 at 16 | 375 at 17, 355 at 17, 374 at 16 |
| Its write amplification | | | 1.53, 1.54, 1.78 | 1.37, 1.35, 1.34 |
| `--flood batches` | 5 | 9ab0d8f | 262 at 20, 227 at 21, 341 at 21 | 370 at 21, 270 at 30, 321 at 26 |
| Its write amplification | | | 1.86, 2.03, 1.34 | 1.15, 1.30, 1.15 |
| Defaults | 60 | 684be75 | 599 at 21, 375 at 40, 679 at 16 | 778 at 22, 544 at 19, 658 at 14 |
| Full load | 60 | 684be75 | 400 at 37, 218 at 41, 244 at 46 | 413 at 78, 409 at 32, 464 at 27 |

The build of 9ab0d8f had two experimental switches in the disk's controller. Neither gained at the full load: a scaled step gave 491, 521 and 531 MiB/s,
and a share of 0.32 of the target gave 505, 411 and 525.

**Wrong guess: that windows of 10 s would show what got worse.** The full load's median is level with e5d310c in both short series, and
0.59 times it in the long one. The window and the commit both changed, and neither timelines nor metrics of that series were kept, so the cause is open:

- Only a long run reaches the segment log's rewrites and its sort, which starts after a minute and so covers only the last seconds.
  Maintenance has eight times the weight of imports.
- bc22d51 changed the controller's growth rule between the second and third series ([one-scheduler.md](one-scheduler.md#equal-shares-on-one-disk)).
- On 73af411 the disk's bound was the active limit throughout, and it differed between the three nodes: 0.8, 1.5 and 2.1 MB in the slowest run.
  The run with 375 MiB/s marked a node as `slow-uploads` without an injected fault.

The next step is a 60 s run that keeps its timeline, with and without bc22d51.

## After the segment log, the memory budget and admission

Two series on otherwise idle 32-core VMs, each of three rounds that alternate with 99022a9. Values are in the order of the rounds.
No run had an election or a failed check. `F` is `--groups 20000 --small-rate 150000`. Write amplification is the upper bound.

### Series 2: 5fa82b3

    sidelog bench --json --small-only 1s FLAGS

Windows are 10 s unless stated. Only the first two rows of 5fa82b3 ran without `--disk-probe 0`. Loads without imports had
`--imports-in-flight 0 --ramp 1s`, and the peaks `--tail-groups 0`. The host withheld 56, 15 and 1 vCPU-seconds from 99022a9
(20 to 24 s each), and 86, 3 and 3 from 5fa82b3 (170 to 179 s each).

| Flags | MiB/s or writes/s | p50, ms | p99 | p99, importing groups | p99.9 | Write amplification | RSS, MiB | Cores | Bytes per small write |
|---|---|---|---|---|---|---|---|---|---|
| `F` on 99022a9 | 427, 304, 450 | 12.7, 11.7, 9.3 | 71.2, 87.6, 52.2 | 75.8, 82.9, 59.1 | 124, 168, 113 | 1.18, 1.26, 1.18 | 693, 673, 626 | 6.79, 6.84, 6.82 | 2381, 2361, 2748 |
| `F`; probes 3006, 3510, 3504 | 389, 632, 565 | 13.9, 9.0, 9.0 | 50.2, 22.4, 21.6 | 53.0, 23.6, 22.7 | 69, 31, 27 | 1.01, 1.01, 1.01 | 1073, 1027, 1052 | 5.47, 6.21, 6.25 | 1118, 1146, 1091 |
| None; probes 3737, 3695, 3676 | 651, 738, 713 | 6.5, 6.1, 6.3 | 14.5, 13.8, 12.9 | 14.4, 13.8, 12.9 | 18, 17, 16 | 1.01, 1.01, 1.01 | 395, 399, 428 | 3.22, 3.00, 2.88 | 3215, 3652, 3665 |
| `F` without imports, 8 s | | 3.7, 3.2, 3.4 | 16.5, 13.3, 12.5 | | 28, 25, 18 | | 856, 860, 826 | 6.25, 6.18, 6.31 | 1116, 1142, 1121 |
| `F --memory 1GiB` | 502, 623, 613 | 10.6, 9.2, 9.0 | 30.1, 21.5, 22.9 | 32.5, 22.9, 24.2 | 39, 29, 37 | 1.02, 1.01, 1.01 | 833, 848, 840 | 6.36, 6.33, 6.35 | 1181, 1156, 1261 |
| `F --tls --read-back-share 1` | 446, 430, 407 | 10.8, 9.6, 9.6 | 33.5, 25.2, 23.2 | 37.4, 26.2, 23.9 | 55, 34, 30 | 1.02, 1.03, 1.02 | 1155, 1134, 1115 | 6.42, 6.46, 6.50 | 1099, 1120, 1161 |
| `F --nodes 12 --five-replica-share 0.2` | 161, 212, 192 | 23.0, 14.1, 15.2 | 193.5, 41.5, 213.0 | 186.4, 42.0, 209.9 | 241, 70, 301 | 1.14, 1.08, 1.17 | 592, 616, 549 | 1.99, 2.06, 1.94 | 2215, 2407, 2176 |
| `--groups 20000 --small-in-flight 131072`, 4 s | 982362, 1116579, 1166316 | 83, 72, 64 | 249, 193, 237 | | 307, 237, 257 | | 1440, 1440, 1470 | 6.40, 6.16, 6.56 | 806, 800, 806 |
| `--groups 200 --small-in-flight 32768`, 4 s | 1354878, 1658685, 1678830 | 17, 11, 11 | 37, 29, 29 | | 44, 36, 53 | | 331, 319, 325 | 2.68, 2.92, 2.88 | 1116, 1391, 1302 |
| `--flood records`, 4 s | 346, 375, 408 | 8.2, 7.6, 7.3 | 18.2, 17.8, 16.3 | 17.9, 17.7, 16.9 | 26, 24, 21 | 1.40, 1.34, 1.41 | 606, 650, 682 | 4.27, 3.87, 4.21 | 3438, 3670, 3889 |
| `--flood batches`, 4 s, rounds 2 and 3 | 392, 380 | 7.9, 8.0 | 20.5, 21.2 | 20.9, 22.3 | 47, 34 | 1.16, 1.15 | 644, 658 | 3.53, 3.54 | 3646, 3721 |

The full load's median goodput is 1.3 times that of 99022a9, not 2. The floods are the first runs with the writer's cap of 1 MiB.

### Series 1: 69dd4c7, which still had the workers' rounds

Windows of 20 s, or 15 s without imports. The host withheld 166, 87 and 44 vCPU-seconds from 99022a9, and 3, 66 and 2 from 69dd4c7.

| Flags | Commit | MiB/s | % of roofline | p50, ms | p99 | p99.9 | RSS, MiB | Cores | Bytes per small write |
|---|---|---|---|---|---|---|---|---|---|
| None | 99022a9 | 568, 648, 557 | 41, 63, 49 | 8.0, 6.7, 6.0 | 25.3, 16.5, 22.8 | 36, 26, 44 | 444, 433, 437 | 3.01, 3.05, 2.82 | 2805, 3148, 3339 |
| None | 69dd4c7 | 730, 544, 589 | 56, 49, 51 | 6.8, 6.0, 6.8 | 14.3, 22.9, 16.9 | 20, 46, 32 | 424, 415, 402 | 3.15, 2.91, 2.99 | 3330, 3389, 3267 |
| `F` without imports | 99022a9 | | | 8.3, 6.5, 4.7 | 44.3, 62.5, 52.2 | 132, 93, 109 | 546, 558, 533 | 5.82, 6.08, 6.56 | 2326, 2349, 2391 |
| `F` without imports | 69dd4c7 | | | 12.7, 13.0, 12.7 | 21.8, 22.4, 22.3 | 27, 29, 29 | 817, 826, 814 | 3.09, 3.32, 3.15 | 1058, 1056, 1061 |
| `F` | 99022a9 | 412, 345, 320 | 31, 31, 28 | 11.3, 11.4, 12.0 | 82.4, 91.6, 71.2 | 185, 154, 128 | 661, 661, 690 | 6.78, 6.60, 6.63 | 2305, 2207, 2217 |
| `F --memory 1GiB` | 69dd4c7 | 538, 527, 577 | 40, 48, 49 | 17.8, 17.3, 17.3 | 34.8, 34.0, 31.2 | 47, 41, 44 | 846, 837, 836 | 4.45, 4.44, 4.24 | 1060, 1045, 1083 |

Across the two series, the rounds halved the CPU of small writes alone, which is more than the 11 to 25% in
[small-write-cpu.md](small-write-cpu.md). They also added 9 ms to the median and took the full load outside the bound.

### Not measured

- `F --sustained-probe`: the script's timeout of 80 s ended all three runs during the probe of about 26 GiB, and their reports were lost.
- Varied sizes with leader reads, and the peers.
- On 99022a9: TLS, 12 nodes, the peaks and the floods.
- Any window longer than 10 s on 5fa82b3, so the segment log's rewrites are not in these figures.

## Measured on 99022a9 and not repeated

The limiters of that commit have been replaced. The full load on 12 nodes is from 5fa82b3.

Variants of the main job:

| Flags | Window, s | Goodput, MiB/s | Of roofline | p99, ms | p99.9, ms | Write amplification | RSS, MiB |
|---|---|---|---|---|---|---|---|
| `--hot-import-share 0.5` | 10 | 783 | 53% | 15 | 25 | 1.02 | 428 |
| `--burst-rate 150000` | 15 | 670 | 55% | 20 | 29 | 1.04 | 441 |
| `--nodes 12 --groups 20000 --ramp 4s` | 15 | 519 | 44% | 19 | 26 | 1.03 | 443 |
| `--retention 60s --disk-budget 45GiB` | 8 | 412, 367 | 35%, 25% | 26, 17 | 45, 29 | 1.02 | 446 |
| `--import-min-size 256KiB --import-max-size 4MiB` | 5 | 489 | | 16 | 22 | 1.07 | 446 |
| `--import-min-size 256KiB --import-max-size 256KiB` | 5 | 408 (1,630 files/s) | | 18 | 25 | 1.04 | 430 |

The p99 on importing groups was at most 5 ms above the overall p99, except on commit 99022a9 at the full load (7 ms).

With `--retention 60s` no file is reused, and the virtual disk's own limit shows. Plain `O_DIRECT` writers get 4,500 MiB/s from it
for the first 13 GiB of new blocks, and 395 MiB/s after that. In six runs of `--retention 120s --disk-budget 55GiB --duration 20s`,
sidelog imported 750 to 930 MiB/s until that point and about 87 MiB/s after it. That is 66% of the lower bandwidth, at a p99 of 16
to 23 ms. The rows with truncation reuse their blocks and stay in the fast range, as do the probes.

- **With 12 nodes** even one chunk per node is too deep a queue, so nodes pause between chunks. That gives up about 30%
  of the goodput. It keeps the main job inside the bound, but not the full load, where the 12 nodes also use about 24 of the 32 cores.
- **A host that withholds CPU** breaks the bound. With a fifth of the VM's CPU time stolen, the main job gave 476 MiB/s
  at a p99 of 119 ms.

### One import

    sidelog bench --small-rate 10 --imports-in-flight 1 --import-rate 128 --import-min-size 64MiB \
        --retention 60s --read-back-share 0 --duration 5s

| Run | Median time to commit 64 MiB, ms | Three copies at the best probe that keeps files, ms | Ratio |
|---|---|---|---|
| 1 | 121 | 64 | 1.9 |
| 2 | 101 | 76 | 1.3 |
| 3 | 127 | 80 | 1.6 |

The probe rewrites one buffer. The import is also generated, checksummed and sent over two hops, and ends with a
directory sync and a Raft commit.

### Node failure

    sidelog bench --fault kill --duration 13s --fault-at 2s --fault-duration 5s

The leader of a third of the groups is killed under the main job, and restarted 5 s later.

| | Measured |
|---|---|
| Longest wait of a write to one of its groups | 0.4 s |
| p99 of the other groups, until the catch-up ended | 24 ms |
| Goodput during the outage | 1,094 MiB/s on two replicas: 55% of the roofline, the same share as without a failure |
| Restart until ready, and until caught up under load | 0.5 s, 1.6 s |

Most imports of the outage were already truncated, so the node had little to fetch. A second run, on a host that withheld
CPU, had a gap of 0.5 s and a p99 of 162 ms. An import that is already staged is not sent again after a leader change
(`TestStagedBytesSurviveLeaderChange`).

### Fewer nodes

The same load, one run of 25 s each. A node needs 3,600 MiB/s divided by the node count inbound.

| Nodes | Import, MiB/s | p99, ms | p99 without imports, ms |
|---|---|---|---|
| 30 | 665 | 86 | 46 |
| 60 | 1,007 | 41 | 28 |

Neither is inside the latency bound. Unpaced TCP between 30 of these machines moves 263 MiB/s per node at a p99 round trip of
98 ms, and sidelog reaches 29% of that. The limit is CPU per packet: a node handles 12,000 packets/s each way, the tunnel uses more
CPU than the node, and the resulting delay makes bulk traffic yield. 60 nodes carry 95% of the import rate. The smallest cluster that
also meets the bound lies between 60 and 300 nodes.

### A limited disk or network

The main job on 3 nodes with 8 cores each and 4 clients. The ranges cover three runs of 60 s.

| Limit | Import, MiB/s | Share of the limit | p99, ms | p99 without imports, ms |
|---|---|---|---|---|
| Links of 800 Mbit/s | 50-65 | 53-68%, and about 9% for small writes | 21-25 | 15-23 |
| Disks of 100 MiB/s | 64-72 | 80-89%, the WAL included | 30-42 | 22-28 |
| Disks of 250 MiB/s; the tunnel moves 208 | 75-82 | 36-40% of the tunnel | 29-39 | 20-29 |
| The same on other VMs, one run of 45 s; the tunnel moves 148 | 112 | 75% of the tunnel | 19 | 17 |
| One VM whose 3 nodes share 250 MiB/s, 8 runs | 12-52, median 48 | 14-63%, and about 20% for the WAL | 14-27 | 10-36 |

The tunnel's delay stops imports before a disk of 250 MiB/s is full. Nodes that share one quota do not settle on equal limits, and
the lowest sets the pace: give each node its own volume.
