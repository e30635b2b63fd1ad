# Full figures of 43764c7, 684be75 and 99022a9

[performance.md](../../docs/performance.md) has one current figure per load. This entry keeps every run, the comparisons with
e5d310c, and the notes on the machines. Runs alternate with e5d310c, and one `bench` drives both with `--server-binary`.

## Commit 43764c7

| Goal | Target | Measured | Met |
|---|---|---|---|
| p99 under the main job | 25 ms | 21.4, 39.9, 25.0 ms | In 2 of 3 runs |
| The same at the full load | 25 ms | 33 to 96 ms | No |
| Share of the disk's roofline: main job, full load | 70% | 39 to 56%, 18 to 39% | No |
| The same with 100 small writes/s; with the mixed load | 90%; 50% | 64%; 36% | No |
| Links of 1 Gbit/s: share of their roofline, p99 | 85%, 25 ms | 91%, 17 ms | Yes |
| Goodput of small files with consumers, against e5d310c | 2 times | 0.97 times | No |
| Write amplification: main job and full load; floods | 1.05; 1.3 | At most 1.01; 1.00 | Yes |
| Small writes alone: disk bytes per write, cores per node | 1,200, 2.5 | 1,077, 6.0 | The bytes only |

Three rounds of 60 s, with the commands of [Main job](#main-job). "Steal" is the vCPU-seconds that the host withheld during the run.
"Before" is the p99 of the phase without imports. No run had an election or a failed check, and only 99022a9 had failed requests.

| Load, commit | Goodput, MiB/s | Of roofline, % | p99, ms | p99.9, ms | Before, ms | Cores | RSS, MiB | Steal |
|---|---|---|---|---|---|---|---|---|
| Main job, 43764c7 | 661, 468, 512 | 56, 39, 44 | 21, 40, 25 | 55, 94, 61 | 6, 6, 4 | 2.5 | 610 | 0, 0, 1 |
| Main job, e5d310c | 609, 576, 661 | 53, 51, 58 | 20, 18, 20 | 33, 29, 32 | 4, 4, 4 | 3.0 | 570 | 1, 1, 0 |
| Full load, 43764c7 | 452, 229, 448 | 28, 18, 39 | 38, 96, 33 | 72, 185, 71 | 39, 64, 8 | 6.1 | 1,520 | 20, 21, 3 |
| Full load, e5d310c | 477, 464, 471 | 33, 44, 41 | 32, 27, 29 | 47, 37, 47 | 17, 19, 15 | 6.4 | 1,319 | 16, 24, 3 |
| Full load, 99022a9 | No import ran | | 23, 26, 21 | 78, 37, 70 | 27, 45, 37 | 6.8 | 602 | 2, 2, 2 |

The current client's imports refuse the servers of 99022a9, as the changelog says, so that row measures small writes only. Steal does
not explain the worse runs of 43764c7: e5d310c had as much, and the main job had none. Their cause is not known.

Single runs of 12 to 15 s follow; the floods have 8 s, the run without imports 10 s and the peaks 4 s. "Full" is
`--groups 20000 --small-rate 150000`. None had an election, a failed request or a failed check. Steal of e5d310c is in parentheses.

| Load | Goodput, MiB/s | p99, ms | p99.9, ms | Cores | RSS, MiB | Steal | e5d310c: MiB/s, p99 |
|---|---|---|---|---|---|---|---|
| `--small-rate 100` | 849 (64% of the roofline) | 19 | 24 | 1.4 | 322 | 0 (0) | 816 (71%), 12 |
| `--link-rate 1000` | 99 (91%) | 17 | 42 | 2.7 | 277 | 1 (0) | 41 (56 sent), 17 |
| `--nodes 6 --import-min-size 256KiB --import-max-size 2MiB --consumers 2` | 294 | 23 | 35 | 2.3 | 690 | 2 (2) | 302, 15 |
| `--mixed --nodes 6` | 421 (36%) | 20 | 24 | 2.3 | 692 | 0 (23) | 292 (24%), 24 |
| Full, `--imports-in-flight 0` | 1,077 disk bytes per write | 11 | 16 | 6.0 | 1,053 | 8 | |
| Full, `--tls --read-back-share 1` | 295 | 34 | 51 | 6.2 | 1,396 | 20 | |
| Full, `--nodes 12 --five-replica-share 0.2` | 142 (268 sent) | 33 | 46 | 2.1 | 625 | 20 | |
| Full, `--memory 1GiB` | 358 | 28 | 37 | 6.1 | 847 | 17 | |
| `--small-rate 50000 --small-size 300 --small-size-mean 1KiB --leader-read-rate 1000` | 514 | 21 (reads: 5) | 35 | 3.4 | 519 | 1 | |
| `--flood records` | 316 | 17 | 21 | 3.9 | 684 | 2 | |
| `--flood batches` | 230 | 21 | 30 | 3.0 | 736 | 0 | |
| [Peak](#small-writes), 200 groups | 1,324,000 writes/s | 45 | 55 | 2.4 | 343 | 0 | |
| Peak, 20,000 groups | 959,000 writes/s | 270 | 444 | 6.8 | 1,756 | 1 | |

Both peaks are below the lowest of the three runs of 5fa82b3, which ran on another VM.

| Fault; no failed request or check | Longest wait | p99 before, after, whole window, ms | Goodput before, after, MiB/s | Steal |
|---|---|---|---|---|
| `--fault delay --import-rate 150 --duration 15s` | 2.2 s | 13, 12, 1,475 | 156, 147 | 10 |
| `--fault leader-kills --link-rate 1000 --duration 35s` | 0.5 s | 19, 83, 61 | 213, 161 | 5 |
| The rebuild | 0.4 s | 24, 40, 40 | 96, 102 | 2 |

The delayed node was marked as degraded after about 1 s, and its 323 groups each held an election. The rebuild copied 3.2 GiB from 4
peers in 19.6 s, at a p99 of 39 ms, which is outside the latency bound. Its 166 MiB/s are 46% of the link's nominal rate; the report's own
`efficiency` was not recorded.

## Commit 684be75

From here on, figures are from 684be75 unless they name another commit.

| Goal | Target | Measured | Met |
|---|---|---|---|
| p99 under the [main job](#main-job) | 25 ms | 16 to 40 ms | In 2 of 3 runs |
| The same at the full load | 25 ms | 37 to 46 ms | No |
| Share of the disk's [roofline](#roofline): main job, full load | 70% | 31 to 63%, 20 to 30% | No |
| The same with 100 small writes/s; with the mixed load | 90%; 50% | 73%; 27% | No |
| Links of 1 Gbit/s: share of their roofline, p99 | 85%, 25 ms | 89%, 33 ms | The share only |
| Goodput of small files with consumers, against e5d310c | 2 times | 1.5 times | No |
| [30 machines](#30-nodes), against e5d310c: goodput, p99 | 2 times, no higher | 1.5 times, 55 against 46 ms | No |
| Write amplification: main job, full load | 1.05 | 1.01, 1.03 to 1.14 | For the main job |
| [Small writes alone](#small-writes): disk bytes per write, cores per node | 1,200, 2.5 | 1,172, 6.0 | The bytes only |

## Roofline

Three replicas share the disk, so goodput is at most a third of its bandwidth. `sidelog bench` probes that before and
after each run, with nothing else on the disk. These are the best probes of the 60 s main job:

| Writers that sync 32 MiB files and | Disk, MiB/s | Goodput limit, MiB/s | Corresponds to |
|---|---|---|---|
| overwrite them | 4,231 | 1,410 | Imports while truncation releases files, which they reuse |
| keep them | 3,113 | 1,038 | Imports without truncation |
| unlink them | 2,292 | 764 | Imports that free and allocate every block |

"Of roofline" below always refers to the highest probe of the same run. This virtual disk takes the first 13 GiB of new blocks at
4,500 MiB/s, and further ones at 395 MiB/s. Runs with truncation reuse their blocks and stay in the fast range, as do the probes.

| Other resource | Cost |
|---|---|
| Sync | 0.14 ms on the idle disk, and 1.6 ms behind 2 MiB of writes: the device has one FIFO queue. |
| Copies | A follower reads a chunk from its socket into the buffer that goes to the disk with `O_DIRECT`. The leader also copies it out of gRPC, and once into each follower's socket. |
| Checksums | One XXH3 pass per replica, and one more on the leader for the digest. |
| CPU | About 3 cores per node for the main job, small writes included, and 6 at the full load. |

## Main job

    sidelog bench --duration 60s --idle 2s --small-only 1s --ramp 3s --disk-probe 200ms

200 imports of 8-64 MiB are in flight beside 20,000 small writes/s over 2,000 groups, with readers and truncation. The **full load** adds
`--groups 20000 --small-rate 150000 --small-only 3s`. No run had an election, a failed request or a failed check. Each row lists its
runs in order; the single runs have windows of 15 s. In rounds of about 4 minutes, the host withheld 18, 14 and 3 vCPU-seconds
from 684be75, and 98, 19 and 5 from e5d310c.

| Load | Goodput, MiB/s | Of roofline, % | p99, ms | p99.9, ms | RSS, MiB | e5d310c: MiB/s | e5d310c: p99, ms |
|---|---|---|---|---|---|---|---|
| Main job | 599, 375, 679 | 42, 31, 63 | 21, 40, 16 | 31, 111, 21 | 438 | 778, 544, 658 | 22, 19, 14 |
| Full load | 400, 218, 244 | 30, 20, 21 | 37, 41, 46 | 67, 79, 75 | 1,256 | 413, 409, 464 | 78, 32, 27 |
| `--small-rate 100` | 820 | 73 | 17 | 21 | 303 | 698 | 15 |
| `--link-rate 1000` | 97 | 89, of the links' | 33 | 56 | 319 | 55 (77 sent) | 21 |
| `--nodes 6 --import-min-size 256KiB --import-max-size 2MiB --consumers 2` | 295 | | 18 | 25 | 831 | 201 | 26 |
| `--mixed --nodes 6` | 287 | 27 | 21 | 28 | 675 | 279 | 22 |

The p99 on importing groups was at most 4 ms above the overall p99. The mixed load's slowest record of 4 KiB to 1 MiB took 0.3 s
(e5d310c: 3.5 s). In the main job's second run, a node was marked as degraded for slow uploads, although no fault was injected.

### What limits it

- **On one shared disk, the full load reaches 0.6 times the median goodput of e5d310c, and the main job 0.9 times.** The cause is not
  known. Nodes on one disk or quota do not settle on equal [bounds](../../docs/internals/architecture.md#scheduling), and the lowest sets the
  rate of every upload: give each node its own volume.
- **Goodput is short of 70%** of the best probe even when the disk is busy 98 to 100% of the time.
- **Records below 256 KiB and batches** are stored inline, and paced too. In 5 s windows shortly before 684be75, `--flood records` reached
  348 to 386 MiB/s and `--flood batches` 227 to 341, at a p99 of 16 to 21 ms. Their reported write amplification was 1.3 to 2.0,
  against a target of 1.3 and e5d310c's 1.15 to 1.4.
- **A host that withholds CPU** breaks the bound.

[The journal](import-alternatives.md) compares other designs. The plain one, with each payload inside its Raft
entry, has a p99 of 189 ms at 50 MiB/s and stops making progress with 200 imports in flight.

## Node failure

    sidelog bench --nodes 6 --fault destroy --retention 1h --import-rate 200 --fault-at 25s --duration 45s --idle 0s

The leader of 323 groups is killed, and restarts 3 s later with an empty directory. No request failed.

| | Measured |
|---|---|
| Longest wait of a write | 0.5 s |
| Rebuild of 2.0 GiB under load | 13 s, or 157 MiB/s |
| p99 before the fault, and from 5 s after it until the rebuild ended | 106 ms, 36 ms; both outside the bound |

An import that is already staged is not sent again after a leader change (`TestStagedBytesSurviveLeaderChange`).

## Peers

    cd compare && go run . --duration 10s --ramp 3s

Measured on commit 99022a9. Every system syncs each commit and carries 20,000 small writes/s over 200 groups (Tan: 48).
[`compare/`](../../compare/README.md) lists the settings, and where they favor the peers.

Each cell is goodput in MiB/s and small-write p99. "Timeout" means that over 1% of the writes failed or took more than 5 s.

| Imports | sidelog | dragonboat, Pebble | dragonboat, Tan | NATS JetStream |
|---|---|---|---|---|
| 50 MiB/s | 52, 11 ms | 50, 62 ms | 50, 29 ms | 50, timeout |
| 100 MiB/s | 100, 12 ms | 99, 53 ms | 99, 41 ms | 56, timeout |
| 200 MiB/s | 201, 17 ms | 190, 167 ms | 199, 61 ms | 40, timeout |
| 400 MiB/s | 401, 18 ms | 160, 3,375 ms | 350, 145 ms | not run |
| 16 in flight | **670, 16 ms** | 140, timeout | **433, 157 ms** | 67, timeout |
| 200 in flight | 596, 18 ms | 36, timeout | 111, timeout | 0, timeout |
| Highest RSS per node, MiB | 381 | 12,098 | 10,073 | 3,447 |

Only sidelog met the latency bound at any rate. Its best goodput is 3.5 times that of dragonboat's default store, and 10
times NATS's. Two more rounds with 16 in flight gave 794 and 785 MiB/s against Tan's 363 and 392, so the three ratios are
1.5, 2.2 and 2.0.

| Without imports, 6 s | sidelog | dragonboat, Pebble | dragonboat, Tan | NATS JetStream |
|---|---|---|---|---|
| p99 at 150,000 writes/s | 7.6 ms | 31 ms | 30 ms | timeout |
| Writes/s with 16,384 in flight | 753,000 | 541,000 | 567,000 | 18,000 |
| With 32,768 (`--small-only-in-flight`) | 918,000 | 788,000 | 793,000 | not run |

dragonboat's load runs inside its nodes, while sidelog's crosses TCP. NATS's own peak is below the 20,000 writes/s that
accompany the imports, so it is overloaded at every import rate.

## Separate machines

The machines are AMD EPYC VMs with ext4. Their traffic passes a user-space tunnel that runs on their own cores, so it is slower
than a real network: round trips take 1.5 to 3 ms, and speeds vary by up to a factor of 2 between machines and runs. Clients run on
further VMs, as described in [Benchmark](../../docs/performance.md#method).

### 30 nodes

    sidelog bench --addr ... --groups 20000 --five-replica-share 0.2 --small-rate 150000 \
        --imports-in-flight 200 --idle 0s --duration 60s ...

Nodes have 8 cores and use 1.7 of them; clients run on 15 VMs with 4 cores. No run had an election or a failed check, and none is inside the latency bound.

| Commit | Goodput, MiB/s | p99, ms | p99 without imports, ms |
|---|---|---|---|
| 684be75 | 1,163, 1,181, 1,090 | 55, 47, 73 | 27, 28, 37 |
| e5d310c | 752, 858, 771 | 53, 46, 43 | 36, 27, 41 |

The slowest machine's inbound link sets the limit. On another set of these VMs, plain TCP delivered a mean of 293 MiB/s per machine, and 212
to the slowest, which allows a goodput of 1,870 MiB/s.

| One run of 30 s | Result |
|---|---|
| `--import-rate 1060 --consumers 1` | 885 MiB/s, and 835 to the consumer, at a p99 of 42 ms |
| `--import-rate 700`; one node gets 100 ms of delay and 2% loss | Each second's p99 is 34-41 ms before, about 230 for 3 s, then 36-49 |
| The same; one node's link falls to 100 Mbit/s | 40-54 ms before, about 220 for 3 s, then 48-60 |

Under both faults the imports kept their rate, and no request failed.

### The whole load on 300 nodes

    sidelog bench --addr ... --groups 20000 --five-replica-share 0.2 --small-rate 150000 \
        --imports-in-flight 200 --import-rate 1060 --duration 705s --client-count 30 ...

Commit 99022a9, on 300 nodes with 4 cores each, in 3 zones, with `--dead-after 35s`. One run: 10 minutes without faults, then the faults in turn.

| Phase | Import, MiB/s | Small writes |
|---|---|---|
| 10 minutes | 1,057 | 150,000/s; p50 7.1 ms, p99 20.0 ms (24.8 on importing groups), p99.9 43 ms, no election |
| 2 nodes are destroyed | 1,138 | Longest wait 1.7 s |
| 10 nodes lose power for 7 s | 1,024 | 1.0 s |
| 10 nodes pause for 8 s | 1,040 | 1.7 s |
| 10 nodes are partitioned for 9 s | 1,021 | 1.9 s |
| A zone of 100 nodes is cut off for 22 s | 1,053 | 3.1 s; p99 then 50 to 150 ms, and 20 to 85 ms in the 25 s after its return |

No small write failed. The destroyed nodes' replicas were rebuilt under load. Every retained record read back, and `verify` found 0
orphans and 0 bytes of drift in 68,000 replicas. Creating the groups took 2.0 s, and the largest RSS was 452 MiB. One node was
slow for payloads, for an unknown reason, and 12 of 20,757 imports reached the benchmark's 2 minute timeout there.

### Growth

Measured on commit 99022a9. Each node adds 67 groups, 500 small writes/s and 0.67 unpaced imports in flight. One run of 20 s each; node figures are medians.

| Nodes | 10 | 30 | 100 | 300 |
|---|---|---|---|---|
| Import per node, MiB/s | 16.3 | 12.8 | 11.8 | 12.4 (8 of 30 clients) |
| p99, ms | 16 | 22 | 24 | 20-27 (those clients) |
| Idle traffic per node, KiB/s | 13 | 23 | 26 | 31 |
| Idle connections per node, clients included | 42 | 73 | 96 | 120 |
| RSS under load, MiB | 154 | 141 | 120 | 113 |

Throughput per node stays within 92% from 30 nodes on, and within 72% from 10. Heartbeats and peer connections follow the
number of peers, which levels off: 9 in a cluster of 10, and a median of 22 in one of 300.

## Replicas per node

This section and the next are from 99022a9, and the peaks of small writes from 5fa82b3.

    go test ./internal/testing/costs -bench Density             # 20,000 groups
    go test ./internal/testing/costs -bench Density -scale 5    # 100,000 groups

Three nodes each hold a replica of every group. Each figure is the worst node's in the worse of two runs, with both commands running at once.
The row with `--max-age` is one run.

| | 20,000 groups | 100,000 groups |
|---|---|---|
| Create the groups and append to each | 1.0 s | 4.6 s |
| Idle CPU, of one core | 2.6% | 4.9% |
| The same with `--max-age` on every group | 3.5% | 9.2% |
| Idle RSS | 378 MiB | 1,393 MiB |
| Peak RSS, failover included | 392 MiB | 1,729 MiB |
| SIGKILL of the meta leader, until every group has taken a write | 0.5 s | 1.7 s |
| Restart, until ready | 0.6 s | 2.0 s |
| From ready, until every replica has served that write | 1.3 s | 6.3 s |

Memory is the first limit: allow 17 KiB for each further replica, the garbage collector's headroom included. A node that falls
silent without closing its connections adds the failure detector's 1 s timeout to the failover.

## Nodes per machine

    sidelog bench --nodes 300 --groups 20000 --five-replica-share 0.2 --small-rate 10000 --import-rate 50 --disk-probe 0

In two runs, 300 `serve` processes created 20,000 groups (68,000 replicas) in 5.3 and 3.4 s. They carried 10,000 writes/s and
50 MiB/s of imports with no failed request and no election, and passed `verify`. The largest had 277 MiB of RSS. The processes use
most of the machine, two thirds of that in the kernel, so p99 was 152 and 110 ms: this checks scale, not latency.

## Small writes

    sidelog bench --groups 20000 --small-rate 150000 --small-only 3s
    sidelog bench --imports-in-flight 0 --tail-groups 0 --groups 200 --small-in-flight 32768
    sidelog bench --imports-in-flight 0 --tail-groups 0 --groups 20000 --small-in-flight 131072

One client sends 256 B records over TCP to 3 nodes, with Zipf(1.1) over the groups and truncation running. A majority syncs each
write before it is acknowledged. The figures are medians and ranges of three runs, of 4 s at the peak and, at 150,000/s, of the
3 s before the [full load's](#main-job) imports. The VM's host withheld CPU time during the round with the lowest peaks.

| | 150,000/s, 20,000 groups | Peak, 200 groups | Peak, 20,000 groups |
|---|---|---|---|
| Writes/s | 150,000 | 1,659,000 (1,355,000-1,679,000) | 1,117,000 (982,000-1,166,000) |
| p50, ms | 3.7 (3.7-3.9) | 11 (11-17) | 72 (64-83) |
| p99, ms | 14 (13-15) | 29 (29-37) | 237 (193-249) |
| p99.9, ms | 21 (20-22) | 44 (36-53) | 257 (237-307) |
| Cores of the busiest node | 6.0 (mean of the nodes) | 2.9 | 6.4 |
| RSS per node, MiB | Not measured | 325 | 1,440 |
| Disk bytes per write, all replicas | 1,172 | 1,302 | 806 |

| Limit | Cause |
|---|---|
| Lowest latency | A lone append takes [one sync and four loopback hops](operation-costs.md#one-record). Under load it also waits for the sync that is running. |
| CPU and peak with 20,000 groups | Most writes are a Raft entry of their own. The workers' cost per entry dominates, and about half of it is inside the Raft library. |
| Disk bytes | The [segment log](../../docs/internals/storage.md#main-store) writes an entry once per replica, in whole pages. The runs are too short to include its rewrites. |

The peak depends on batching: appends to one group that wait at the same time share an entry, so it needs tens of thousands of
writes in flight. A busy node uses its [memory budget](memory-budget.md) to collect garbage less often.
