# Figures after the segment log, the memory budget and admission

Two series on otherwise idle 32-core VMs, each of three rounds that alternate with 99022a9. Values are in the order of the rounds.
No run had an election or a failed check. `F` is `--groups 20000 --small-rate 150000`. Write amplification is the upper bound.

## Series 2: 5fa82b3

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

## Series 1: 69dd4c7, which still had the workers' rounds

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

## Not measured

- `F --sustained-probe`: the script's timeout of 80 s ended all three runs during the probe of about 26 GiB, and their reports were lost.
- Varied sizes with leader reads, and the peers.
- On 99022a9: TLS, 12 nodes, the peaks and the floods.
- Any window longer than 10 s on 5fa82b3, so the segment log's rewrites are not in these figures.
