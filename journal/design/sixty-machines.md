# A fifth of the growth target on 60 machines

## The question for separate machines

One machine holds 1,000,000 groups only while they are idle, and carries the small writes and imports only with 20,000 groups on a few nodes. No run has had all three.
Does a node at the target's density (11,300 replicas, 3,300 small writes/s and 18 MiB/s of imports, with TLS) stay inside the latency bound? Does it while a whole zone hands over
a third of all leaderships and reboots, while 3,000 clients start, and while a destroyed node's replicas are rebuilt? 60 nodes with 4 cores in 3 zones have that density at a fifth of the target,
and each still has dozens of peers. They cannot show what only the meta leader's load at 300 nodes would. Nine machines rehearse the scripts first.

The same machines then repeat the comparison of [imports on 30 machines](imports-on-separate-machines.md#thirty-machines), which had only two runs on starved hosts.

## The run

Commit 8f3e600f with default settings, 200,000 groups (a fifth with 5 replicas), 200,000 small writes/s and imports paced to 1,060 MiB/s from 15 client machines. One run of 600 s.
The hosts withheld a mean of 0.4 of a node's 4 cores, and 1.6 of the worst one's. A reboot was SIGTERM, 20 s of downtime, a dropped page cache and another mount ID.

| Seconds | Event | MiB/s | p50, p99, p99.9, longest in ms | Replica lag p99, s |
|---|---|---|---|---|
| Before | Nearly idle; the small writes alone | | p99 30; 11, 59, 161 | |
| 0-40 | No fault | 1,067 | 13, 56, 109, 455 | 8.4 |
| 40-70 | 3,000 clients start | 1,059 | 13, 76, 178, 582 | 3.6 |
| 90-114 | `maintenance begin` for 20 nodes takes 8.7 s | 1,026 | 13, 66, 167, 426 | 6.9 |
| 114-142 | They stop, and are ready 1.6 to 4.6 s after their start | 1,061 | 15, 64, 117, 1,901 | 1.4 |
| 142-198 | They get 57,000 leaderships back | 1,043 | 13, 52, 117, 401 | 0.09 |
| 198-203 | A node is destroyed: 4,337 elections | 862 | 13, 69, 1,401, 1,729 | 0.08 |
| 203-500 | It stays dead | 1,062 | 12, 60, 148, 852 | 4.4 |
| 500-530 | Its last 9,282 replicas are rebuilt within 13 s | 1,023 | 13, 125, 255, 872 | 9.7 |
| 530-600 | | 1,055 | 13, 57, 131, 971 | 14 |
| All | | 1,060 | 13, 63, 161, 1,901 | 6.7 |

No write, import or read failed. The median import took 0.57 s, and 35 were in flight on average. After `node mark-lost`, the clients read 79.5 million records back, and their 15 concurrent calls of `verify` checked
680,006 replicas in 60 to 74 s, without a finding. Creating the groups had taken 9.9 s, and `status` took 0.25 s at the median and 1.6 s at worst. The median node had 0.6 GiB of memory, and the largest 2.6.

**The answer: the load is carried through every fault, and never inside the bound.**

- **The p99 is probably that of the machines.** The small writes alone had 59 ms, and the imports added nothing. A node used 1.0 core, the tunnel and the kernel 1.1, and the host withheld up to 2.6 in phases.
  Nine machines at the same density had 27 ms alone and 30 with imports, while their hosts withheld a mean of 0.14 cores. Whether 60 quiet machines would meet the bound is not shown.
- **Twelve nodes were marked as degraded**, mostly as `slow-link`, and usually for 30 s. In the 15 s before its first mark, each had lost 1.1 to 2.3 cores to its host, so the marks were right and named the wrong cause.
  Each moves about 3,300 leaderships away and back, which probably explains most of the 130,000 transfers outside the reboot.
- **The replica lag misses its 2 s.** Uploads omit a marked node, which fetches the files later. In the one minute without a mark, the p99 was 88 ms. For one import, `bench` could not confirm every replica in 30 s.
- **A slow node without a mark delays imports.** Between seconds 210 and 290, up to 99 were in flight, and the run's slowest took 65 s. Leaders dropped one follower from uploads twice then, whose host withheld a core. I did not trace those imports.
- **Two clients waited 1.2 and 1.9 s when the zone stopped** (target: 250 ms), although it led no group. Its node on the busiest host stopped 1.3 s after the others. The cause is not known.
- **The rebuild doubles the p99**, as it did on nine machines. Copies are limited by their bytes, which probably restrains such small replicas too little.
- 2,050 of the dead node's groups left the count of under-replicated ones before `--dead-after`, at 16 a second, probably through the balancer's moves.

## 3,000 clients with TLS

| Clients on | Cluster | Time | Connections opened per client (3 are needed) |
|---|---|---|---|
| 4 machines with 4 cores | Under the load | 27 s | 27 |
| 15 such machines, three runs | Idle | 6.2, 6.4, 8.1 s | 3.7 to 4.1 |

None failed; 70 clients of the first row got routes that were marked as stale. A node holds at most 512 connections in their handshake, and then closes the oldest after 300 ms, so that silent callers cannot lock out a peer.
The four machines were saturated and answered later than that, and each new attempt cost them another handshake: one of the three configured nodes refused 22,000 connections. No earlier measurement had TLS.
A longer allowance would delay a peer behind a full accept queue beyond its connect timeout, so I left it. A backoff that grows beyond 400 ms for closed handshakes is untried.

## Unpaced imports on 30 of the machines

4 cores each, where the [earlier runs](imports-on-separate-machines.md#thirty-machines) had 8. No TLS, 20,000 groups, 150,000 small writes/s, 200 imports in flight, windows of 60 s, and a fresh cluster for each run.
The hosts withheld a mean of 0.4 to 0.6 cores, and 1.6 to 2.3 of the worst node's. Plain TCP among all nodes, before each pair and at the end, gave the mean node 397, 382, 431 and 435 MiB/s, and the slowest 181, 114, 161 and 166.

| In this order | a8ff57eb | 8f3e600f | a8ff57eb | 8f3e600f | a8ff57eb | 8f3e600f |
|---|---|---|---|---|---|---|
| Goodput, MiB/s | 1,269 | 1,300 | 1,635 | 1,340 | 1,549 | 1,315 |
| Received per node, of the mean plain TCP (411) | 35% | 36% | 45% | 37% | 43% | 36% |
| p50; p99, ms | 26; 145 | 20; 78 | 26; 118 | 18; 66 | 22; 115 | 20; 89 |
| p99 nearly idle; without imports, ms | 46; 92 | 42; 83 | 115; 211 | 186; 297 | 38; 56 | 30; 57 |
| Replica lag p99, s | 25 | 21 | 25 | 0.1 | 27 | 6.4 |
| Nodes marked as degraded | 1 | 1 | 1 | 0 | 2 | 1 |

**The goodput is 15% below the release's at the median, and the p99 a third lower. The target of 80% is missed.** A node receives about 150 MiB/s, which is again the slowest link's rate. The release marked a node as `slow-uploads` within
20 s of each window and then left it out, which probably explains both its goodput and its lag. No request failed, and there was no election. In the first new run, `verify` reported 16 groups whose replica on the marked node was still behind, seconds after the load. It found nothing else.
