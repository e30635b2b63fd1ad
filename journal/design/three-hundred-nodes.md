# The scheduler and degraded nodes on 300 machines

Commit 7f54c18 on 300 VMs with 4 cores in 3 zones, and 30 client VMs with 4 cores. Every run had a fresh cluster with default settings,
20,000 groups (a fifth with 5 replicas) and 150,000 small writes/s. One `bench` drove both versions. The hosts withheld a median of 2% of a
VM's CPU time, and 20% at worst.

## Unpaced imports, 60 s

| Commit | MiB/s | p50, p99, p99.9 in ms | p99 nearly idle; without imports | Median import, s | Leadership transfers |
|---|---|---|---|---|---|
| 7f54c18 | 4,520 | 10.8, 42, 70 | 15; 21 | 1.0 | 407 |
| e5d310c | 2,861 | 8.4, 29, 59 | 14; 19 | 1.7 | 0 |

That is 1.6 times the goodput, at a higher p99. The target of 5,000 inside the bound is missed. Only 172 of the 200 imports were in flight on
average, and each client sent 150 MiB/s, so the number of imports and their duration bound this load more than any link does.

## The whole load with dead, slow and full nodes, 620 s

Imports were paced to 1,060 MiB/s. After 50 s, all at once: 3 nodes were killed and 3 disks filled in one zone, 2 nodes got 100 ms of delay and
2% loss, one a link of 100 Mbit/s, and one a disk of 100 operations/s. The dead nodes were replaced after 5 minutes, and restarted 23 s before the end.

| Figure | Result |
|---|---|
| Goodput | 1,059 MiB/s; no 10 s below 1,017 |
| Imports | 18,263 acknowledged, none failed or timed out. Median 0.91 s (target: 0.7), slowest 38 s. For two, `bench` could not confirm every replica within its timeout. |
| Small writes | None failed; the longest took 3.0 s. p50 7.6 ms, p99 81 ms. Each second's p99 was about 23 ms before the faults. |
| p99 of each client | 16 to 31 ms for 27 of 30. The others had 119, 130 and 958 ms. |
| Detection | Delay in 2 to 3 s, full disks in 1 s, the slow disk in 5 s. The thin link took 38 s, because it must first saturate. |
| `status` | 0.2 to 0.4 s, and it named each faulty node |
| `verify` | 68,005 replicas, no orphan, no drift |

What went wrong:

- **The cluster's p99 did not return to 1.5 times its former value.** Two clients stayed at 85 to 120 ms, and the one with the hottest group at 25 to 112.
  Wrong guess: a hot group without a majority of healthy voters. All requests of those two clients were slow, also their first percentile and their
  imports, and one slowed 20 s before the faults. That points to their own machines. The guessed gap did exist, and ddb9fe8 closes it.
- The nodes with the thin link and the slow disk were each readmitted twice while still faulty, since both look healthy without leaderships.
- Two nodes without an injected fault were marked `slow-link` for about 30 s. The hosts withheld 16% and 11% of their CPU time. That is the likely
  kind of the unexplained slow node in [the earlier run](separate-machines.md#300-nodes).
- Leaderships moved about 7 times a second throughout, probably after bursts of steal time. c84f69f waits for a lasting slowdown; it was not run at this size.
- The kernel's count of written bytes grew from 6 to 22 GB/s under a constant load, so the reported write amplification was 3.7.
  The scrub's read-ahead had left large folios in recycled segments (b7ffa77).

## 30 machines

Commit 3e2df29, nodes with 8 cores, 15 clients, one run each.

| Variant | Window, s | MiB/s | p99, ms | p99 without imports, ms |
|---|---|---|---|---|
| 3e2df29 | 60 | 1,066 | 49 | 42 |
| e5d310c | 60 | 770 | 35 | 31 |
| 8be7f7e | 30 | 967 | 58 | 34 |
| 3e2df29, `--import-rate 1060 --consumers 1` | 30 | 883, and 824 to the consumer | 53 | 31 |

`link_in` was the active limit on most nodes, for 11 to 53 of 55 s. The nodes disagreed about the target: those on quiet hosts kept 20 ms and
lowered their bound to 64 to 540 KiB, while those on noisy hosts raised theirs to 45 to 75 ms and kept 5 to 10 MiB. So the noisy nodes set the
p99, and the quiet ones the goodput, since an import needs 3 to 5 nodes. One target for the whole cluster, carried by pings, is untried.

A later series alternated e4a9b5c with e5d310c on other VMs, in windows of 60 s:

| Commit | MiB/s | p99, ms | p99 without imports, ms | Leadership transfers | Cores of the busiest node |
|---|---|---|---|---|---|
| e4a9b5c | 1,295, 1,287, 1,449 | 40, 36, 37 | 23, 31, 20 | 18, 49, 3 | 2.0 |
| e5d310c | 863, 1,005, 885 | 33, 31, 42 | 20, 19, 25 | 0 | 2.1 to 2.2 |

The medians are 1.46 times the goodput, at 37 against 33 ms. No node was marked, and no request failed.

## Faults of the earlier run on 300 machines

Commit 99022a9 carried 1,057 MiB/s at a p99 of 20 ms without faults. These were not repeated:

| Fault | Goodput, MiB/s | Longest wait of a write |
|---|---|---|
| 2 nodes are destroyed | 1,138 | 1.7 s |
| 10 nodes lose power, pause or are partitioned | 1,021-1,040 | 1.9 s |
| A zone of 100 nodes is cut off for 22 s | 1,053 | 3.1 s |
