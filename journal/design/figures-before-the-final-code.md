# Figures before the final code

This was the manual's performance page at commit 3299f106. Its sections measured different commits, from 43764c7 to f0e027b3, and name them.
[The current page](../../docs/performance.md) has the method and the figures of the final code. Only this one has the closed-loop peaks, conditional appends, `backup` and `restore`.

Each section names the commit that it measured. **Commits 43764c7, 99022a9, e4a9b5c and 7f54c18 predate the second sync of each commit.** Unless stated otherwise, the machine is one VM
with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk, whose bandwidth drifts by a third within minutes. The journal has
[every run](full-figures.md) and [further loads](round-figures.md).

## Main job

    sidelog bench --duration 60s --idle 2s --small-only 1s --ramp 3s --disk-probe 200ms

200 imports of 8-64 MiB are in flight on 3 nodes, beside 20,000 small writes/s over 2,000 groups, readers and truncation. The **full load** adds
`--groups 20000 --small-rate 150000 --small-only 3s`. The runs alternate between the two commits. Cells are MiB/s@p99 in ms, and **bold** runs miss the latency bound.
No run had an election, a failed request, a failed check or a starved host.

| Load | Window | Commit f0e027b3 | Release a8ff57eb |
|---|---|---|---|
| Main job | 60 s | 722@21, 665@22, 721@20 | **653@26**, **498@29**, 531@19 |
| Full load | 60 s | **372@43**, **395@39**, **407@377** | **187@37**, **203@209**, **172@48** |
| Full load, log on tmpfs and `--side-dir` on the disk: an upper bound for a second device | 25 s | 808@14, 811@14, 781@14 | |
| `--flood batches` | 8 s | **328@26.0**, **340@26.2**, **332@26.5** | 239@23, 219@21, 194@22 |
| `--nodes 6 --import-min-size 256KiB --import-max-size 2MiB --consumers 2` | 8 s | 441@22, **379@25.2**, **355@25.5** | 338@20, 341@19, 355@21 |

| In the same runs | Commit f0e027b3 | Release a8ff57eb |
|---|---|---|
| Main job, % of a [model](where-the-time-goes.md#three-nodes-on-one-disk) with the same I/O and no Raft or network (target: 85) | 80, 77, 86 | 51, 64, 70 |
| Main job, % of the roofline | 56, 59, 63 | 37, 45, 51 |
| Main job, median write, ms | 12, 12, 12 | 6.7, 6.7, 8.2 |
| Main job, CPU-seconds of all nodes per GiB, small writes included | 6.1, 6.1, 5.7 | 12, 15, 15 |
| From an acknowledgement to the last replica, p99 (target: 2 s): main job; full load | 12, 12, 11 ms; 14, 14, 14 ms | Not measured |
| Median write of the nearly idle cluster, ms | 2.3, 2.0, 2.4 | 2.2, 2.4, 2.6 |

The full load has 1.9 to 2.4 times the release's goodput, but misses its target, which is twice inside the bound. Floods and small files have a higher p99 than in the release.

## Into a database

    sidelog bench --node-consumers link --duration 12s --idle 1s --small-only 1s --ramp 3s

This is the main job with a consumer for each node, which saves every import as a durable file. Goodput counts the files that all three consumers have.
The release's runs add `--server-binary`, and use `--node-consumers download`. The runs alternate, and **none is inside the latency bound**.

| | Commit 2fcfed8b, linking | Release a8ff57eb, downloading | Target |
|---|---|---|---|
| Unpaced, MiB/s@p99 in ms | 595@26, 519@28, 370@33 | 137@30, 61@34, 56@28 | Twice, inside the bound |
| `--import-rate 200` | 199@33, 199@33, 199@33 | 108@29, 93@35, 44@32 | |
| Bytes written, sent and read per imported byte, unpaced, small writes included | 3.02-3.08, 3.03-3.09, 0.02 | 5.3-6.3, 5.1-6.0, 2.5-3.1 | 3.1, 3.1, 0.1 |
| From an acknowledgement to the last consumer, unpaced, p99 | 30, 27, 50 ms | 3.0, 5.6, 7.9 s | 2 s |

At commit f0e027b3, two unpaced runs of 20 s had 372@32 and 423@31.

An import of 24 files of 32 MiB took 1.1 to 1.3 s alone. Beside 200 imports of another [job](../../docs/operations/jobs.md) it took 6 to 11 s. With `--weight 100` it takes 1.9 to 2.5 s at commit 3757a793 (target: 3 s).

| Other import loads, three runs each | Result | Target |
|---|---|---|
| One group, 16 in flight, commit a1b25c5f: CPU-seconds per GiB of the leader; of a follower | 1.7-1.9; 0.7-0.8 | 1.5; 0.7 |
| One import at a round trip of 80 ms and 2 Gbit/s, commit 27f157f8, MiB/s | 31-33 | 40 |

## Small writes

    sidelog bench --imports-in-flight 0 --groups 20000 --small-rate 150000

| Load | Commit | Window | p50, ms | p99, ms | CPU time per write and replica, µs (target) |
|---|---|---|---|---|---|
| The command above | f0e027b3 | 6 s | 8.4, 8.9, 9.7 | 16, 18, 17 | 11.8, 12.0, 12.8 (12) |
| The same, alternating with it | a8ff57eb | 6 s | 5.0, 5.0, 5.3 | 11, 12, 14 | 39, 39, 40 |
| `--groups 200000` | 6ee8ea20 | 55 s | | **26**, 19, 22 | 23, 18, 19 |
| `--small-rate 60000 --nodes 12` | 6ee8ea20 | 6 s | | 18, 14, 14 | 50, 58, 57 (45) |
| `--small-rate 600000` | f0e027b3 | 6 s | 17 | **33** | 6.4 |

The first runs of 6ee8ea20 had a busy host. In the first row the client, with its load generator, takes 12 to 13 µs per write (target: 8), against 25 to 26 in the second.
600,000 writes/s, and 300,000/s with `--small-distribution uniform`, miss the bound: two runs of each on earlier commits had a p99 of 39 and 63 ms, and of 32 and 38 ms.

One writer makes 517,000 to 582,000 conditional appends/s to a group, and 256 competing writers 150 to 180 commits/s. One group took 134,000 to 140,000 keyed
appends/s for 25 s, in one run. 200 groups took 198,000/s at 2 million keys per node, and 144,000/s at 9 million.

The peaks depend on batching: appends that wait for the same group share an entry. Each row is one run of 4 to 10 s with `--tail-groups 0`.

| Peak, commit 43764c7 | Writes/s | p50, ms | p99, ms | Cores per node | Disk bytes per write |
|---|---|---|---|---|---|
| `--groups 200 --small-in-flight 32768` | 1,324,000 | 17 | 45 | 2.4 | 811 |
| `--groups 20000 --small-in-flight 131072` | 959,000 | 73 | 270 | 6.8 | 778 |

## Node failure

The full load ran on 9 [separate machines](#separate-machines) with 8 cores each, in 3 zones, with commit 7982d788 on a slightly earlier base. The hosts took 0.4 to 1.8 cores of each. Without a fault, imports
ran at about 500 MiB/s, the p99 was 49 to 146 ms, and the longest wait of a write 150 to 717 ms. So no run is inside the bound of 25 ms. Each row is one run.
The repeats ran at commit 77a9951c on busier hosts, with imports of about 300 MiB/s.

| Fault | Result | Target |
|---|---|---|
| Each zone reboots in turn, under maintenance | No failed write or election. Longest wait 352, 218 and 313 ms. Imports kept 93% or more. | 250 ms, 80% |
| A node dies while another zone is down | The last group served 4.9 s after that zone's start. Repeats: 3.4 s, and 4.4, 4.7 and 2.4 s beside imports of 50 MiB/s. | 2 s |
| A zone is killed | No failed write. Longest wait 578 ms; p99 72 ms from 5 s on and during the catch-up, against 49 before. Repeats: 3.4, 8 and 1.4 s. In the second, a survivor was degraded, and 6,523 writes failed. | 1 s, the bound |
| A disk with 6.1 GiB is replaced, beside imports of 100 MiB/s | 356 MiB/s, where plain TCP among all nodes gave it 299. 1.05 bytes read per byte. p99 65 ms, against 80 before. | 70%, 1.3 bytes |
| The same with 6.6 GiB, beside unpaced imports | 91 MiB/s, while the node's link also carried a third of the imports. At most 2.1 bytes read per byte. p99 62 ms. | |

`sidelog bench --fault` has these faults for local nodes: `zone-reboots`, `zone-reboot-kill`, `zone-kill` and `destroy`. At commit 43764c7, the longest wait
was 0.5 s under `leader-kills`, and 2.2 s under `delay`.

## Many groups

    go test ./internal/testing/costs -bench Density    # -scale 5 for 100,000 groups

| Worst of 3 nodes, commit 99022a9 | 20,000 groups | 100,000 groups |
|---|---|---|
| Create the groups and append to each | 1.0 s | 4.6 s |
| Idle CPU, of one core | 2.6% | 4.9% |
| Idle RSS | 378 MiB | 1,393 MiB |
| SIGKILL of the meta leader, until every group has taken a write | 0.5 s | 1.7 s |
| Restart, until ready | 0.6 s | 2.0 s |

12 nodes with 1,000,000 empty groups on one 32-core machine, at commit 0479a549. The five meta voters have `--memory 4400MiB --max-procs 4`, and the others 2400MiB and 2.
Each run restarts all nodes after SIGKILL, and starts the other steps 8 s after `status` shows them healthy. All Go clients share one process on that machine.

| Step | Runs | Target |
|---|---|---|
| Restart of all nodes, until healthy | 24, 27, 24 s | 30 s |
| `sidelog status` | 0.4, 0.3, 0.4 s | 0.5 s |
| `sidelog group list` | 4.5, **5.4**, 4.3 s | 5 s |
| 3,000 clients start at once and open 1,000 groups each | 6.8, 8.9, 7.8 s | 10 s |
| The p99 of 2,000 appends/s meanwhile, in the worst second (29 to 106 ms before the clients start) | **243, 717, 393 ms** | 25 ms |
| SIGKILL of the meta leader, until `group create` succeeds | 3.2, 4.6, 4.8 s | 5 s |
| One client opens all groups | 8.3 s | |
| `sidelog verify` | 53 s | |

With 20,000 groups on 6 nodes, the 3,000 clients take 3.5 to 3.7 s, and the worst second's p99 is 44 to 55 ms.

Creating 50,000 groups beside the [main job](#main-job) takes 8.9, 8.9 and **10.4** s (target: 10 s), with a p99 of 23, 24 and 25 ms over 8 s of it.
If the page cache keeps no segment for long, `verify` reads 1.26 times the main store (target: 1.2).

| Groups of one 256-byte record, on those 12 nodes (one run each) | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|
| `backup`, time and peak memory | 1.3 s, 160 MiB | 8.3 s, 397 MiB | 67 s, 2.5 GiB |
| `restore`, groups per second in its first 25 and 50 s | | 3,200 | 3,300 |

## Single operations

    go test ./internal/testing/costs -bench Record

| Idle cluster, commit 99022a9 | 1 KiB | 256 KiB | 10 MiB | 1 GiB |
|---|---|---|---|---|
| Append, ms | 1.4 | 6.4 | 27 | 1,972 |
| Leader read, ms | 1.0 | 1.8 | 12 | 774 |

The journal has the costs of [all other operations](operation-costs.md), of [keyed appends](keyed-appends.md) and of
[`sidelog import`](import-unattended.md#cost-of-the-command). For more keyed appends per second to one group, use `AppendBatch`.

## Peers

    cd compare && go run . --duration 10s --ramp 3s

Every system syncs each commit and carries 20,000 small writes/s; [`compare/`](../../compare/README.md) lists the settings. Cells are
MiB/s and p99, from commit 99022a9. "Timeout" means that over 1% of the writes failed or took 5 s.

| Imports | sidelog | dragonboat, Pebble | dragonboat, Tan | NATS JetStream |
|---|---|---|---|---|
| 100 MiB/s | 100, 12 ms | 99, 53 ms | 99, 41 ms | 56, timeout |
| 16 in flight | 670, 16 ms | 140, timeout | 433, 157 ms | 67, timeout |
| 200 in flight | 596, 18 ms | 36, timeout | 111, timeout | 0, timeout |

With 16 in flight, three rounds gave 1.5 to 2.2 times Tan's goodput. The small writes alone overload NATS.

## Separate machines

    sidelog bench --addr ... --groups 20000 --five-replica-share 0.2 --small-rate 150000 \
        --client-count "$COUNT" --client-index "$INDEX" --start-at "$UNIX_SECONDS" --json > "client$INDEX.json"
    sidelog bench merge client*.json

These AMD EPYC VMs communicate through a user-space tunnel, with round trips of 1.5 to 3 ms. The clients run on 15 or 30 further VMs.

| Nodes | Imports | Goodput, MiB/s | p99, ms |
|---|---|---|---|
| 30 with 8 cores, two runs of 60 s, the pacing of commit 27f157f8 | Unpaced | 1,203, 1,548 | 65, 59 |
| The same, release a8ff57eb, alternating with it | Unpaced | 1,168, 1,235 | 799, 63 |
| 300 with 4 cores, 60 s, commit 7f54c18 | Unpaced | 4,520 | 42 |
| The same, 10 minutes with 10 faulty nodes | `--import-rate 1060` | 1,059 | 81 |

The links are the active limit, and the p99 is above 25 ms in every run. The hosts of the 30 nodes withheld up to 4.8 of a node's cores, and the nearly idle cluster's p99 was 36 to 84 ms.
A node received 37 and 47% of the mean machine's plain TCP (target: 80%), which is [all that the slowest one carried](imports-on-separate-machines.md). The last replica's lag had a p99 of 129 and 76 ms.

In the last run, 3 nodes were dead, 3 had full disks, and 4 had a slow link or disk. No request failed, and the longest write took 3.0 s.
The journal has [the details](three-hundred-nodes.md), and [where the time goes](where-the-time-goes.md).
