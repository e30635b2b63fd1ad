# Time division of the disk

Commit 5f86055a added this design, d9c84333 [removed it](#result-removed-again), and it [returned](#windows-of-60-s) after a measurement with longer windows.

## Problem

The main job reached 360 to 460 MiB/s in windows of 60 s, where the same I/O without Raft reaches 850 to 1,000. A commit is two syncs, and each
passes the device's FIFO queue three times: data, inode, flush. With 1 MiB in flight on each of three nodes, a commit took 8 to 11 ms. The controller
therefore held the bound below one request, and idled the disk. It also answered every slow phase of the device with a fall of 30% per interval.

## Where a commit's time goes

Three nodes on one virtual disk, 32 cores, mean ms per commit. The drain is the wait for the node's own requests that were in flight at the start.

| | Encode | Frame's write and sync (drain) | Record's sync | Publish | Marker, acknowledge | Total | With a third sync |
|---|---|---|---|---|---|---|---|
| Main job, 1 MiB in flight, no division | 0.1 | 4.1 (1.3) | 3.5 | 0.2 | 0.1 | 8.0 | 0% |
| Main job, divided, 2 MiB | 0.1 | 1.8 (1.1) | 1.0 | 0.1 | 0.1 | 3.1 | 0% |
| Full load, divided, 2 MiB | 0.5 | 2.7 (1.6) | 1.8 | 0.5 | 0.1 | 5.6 | 16% |

The syncs, the publication and the marker each vouch for the step before, so they cannot overlap without weakening a guarantee, and the last two take
0.2 to 0.6 ms. What does overlap: the device drains during the encoding, and bulk I/O resumes before the publication.

## What was tried on the disk

Variants took turns in slices of 3 s within one run, so each cell is 4 to 6 s. A bad slice spills into the next. MiB/s@p99 in ms.

| Design | Variant | Main job | Full load |
|---|---|---|---|
| First: a pause ends after 6 ms, and a late commit is followed by the next at once | 2 MiB | 388@201, 570@120, 739@27 | 446@88, 489@130 |
| | 4 MiB | 765@82, 764@121, 820@90 | 641@395, 539@573 |
| | 4 MiB, a pause of 3 ms | 728@229, 886@113, 851@105 | |
| | 4 MiB, 10 uploads per leader instead of 5 | 605@285, 622@193, 481@183 | |
| | 4 MiB, recycled files shortened at once | 612@344, 540@243, 420@362 | |
| Second: a pause ends after 13 ms with one request at a time, and the next commit waits for a tick | 2 MiB | 655@27, 812@16 | 486@101, 339@252 |
| | 1 MiB | | 295@49, 485@70 |
| | 3 MiB | 479@422, 794@24 | |
| | 3 MiB, ticks of 10 ms | 673@48, 806@26 | |
| | 2 MiB, ticks of 6 ms | | 459@60, 422@147 |
| | 2 MiB, `nanosleep` instead of Go's timer, which is 0.2 ms late | 414@77, 804@17 | 441@223, 419@56 |
| | 2 MiB, recycled files shortened at once | 738@23, 700@81 | |
| | 2 MiB, a pause of 40 ms | | 538@42, 615@44 |
| | With a bound that grows, and a rate limit without a floor | 558@21, 775@18; 22 s: 779@21, 697@22 | 498@31, 448@50; 40 s: 308@49 |

**Wrong guess: that a short pause is a harmless guard against starvation.** On a shared disk it has a second stable state. One node resumes
during its slow commit, which makes the others' commits slow, so they resume too, and every pass waits for a full queue: commits of 15 to 70 ms.
The model had one pass per commit and missed it; with six it shows 83 and 110 ms. Hence the long pause on a shared disk, and the rule that
a commit starts only at a tick, which brings a late node back to the others.

The bound had grown to 4 MiB per node, which bought nothing on a shared disk, so it no longer grows there. The rate limit had halved the full load's goodput
without reaching the latency bound, because three nodes lowered it in turn for late commits that had other causes. It now has a floor unless long drains prove the cause.

## The full load's tail

| Suspect | Finding, from timelines of 30 to 50 s |
|---|---|
| Other nodes' bulk requests | Probably the main cause, inferred from the gain of longer pauses. A node whose commit is longer than its neighbors' meets their refilled queue in each remaining pass. |
| Third syncs | They make commits unequal. A summary averages 12.8 KB (4.2 KB of it Pebble's batch), and `log-tail` holds 16 KB, so 16% of the commits need one, and any delay causes more. Syncing the empty frame beside the record would let `log-tail` skip a sequence, which its damage check relies on. A larger slot needs a new format. |
| Discards | 100 to 200 MiB/s, about 70% of it from shortening recycled files. The worst seconds do not have more. When throughput falls, recycled files expire and discards reach 500 MiB/s. |
| Collections | 2 per second on three nodes, 0.1 core per node, in good and bad seconds alike. |
| New segments | 2 took over 8 ms in 30 s, and 64 in 50 s with the first design. |
| The device | The p99 exceeds 50 ms in phases of several seconds, and such slices have slower bulk requests too. That the device causes this was not isolated. |

Shortening a recycled file, and removing a table or segment, now take steps of 2 MiB under permits, so no discard of up to 32 MiB starts during a commit.
Its gain alone is within the noise, apart from the tail above. The main job without recycled files was not measured.

## Slow disks and quotas

The duty cycle needed a bound 60 times below its usual value to meet a quota, and so had to fall fast. A rate limit starts from the measured throughput instead, which is the quota.
`TestControllerUsesTheDeviceWithinTheTarget` now commits in groups, as the writer does. MiB/s@p99 in ms, both on that model:

| Scenario | Duty cycle | Time division |
|---|---|---|
| Quotas of 60, 125 and 250 MiB/s | 49@24, 116@22, 231@22 | 49@22, 116@16, 233@15 |
| Disks of 60 and 125 MiB/s | 56@17, 117@17 | 41@18, 117@16 |
| Six passes: one node on 1,500 MiB/s | 1,432@11 | 1,272@12 |
| 3 nodes on 3,000; with stalls of 33 ms | 2,875@14; 2,184@35 | 2,640@15; 2,405@41 |
| 3 nodes on 1,000; 12 nodes on 3,000 | 874@16; 2,717@16 | 915@26; 2,875@28 |
| Six passes and syncs of 6 ms | 358@20 | 404@36 |
| Syncs of 0.5 to 60 ms at random | 475@105 | 367@79 |
| Syncs of 20 to 60 ms; a recurring disturbance | 931@130; 778@99 | 971@107; 835@103 |

An ideal FIFO device gains nothing from a deep queue, so this model shows only the costs. Many nodes on a slow shared disk have a higher p99 than before.
The last row succeeds two scenarios whose limits of 80 and 70 ms assumed that no write waits for an earlier sync. Those remain, but no longer show the disk a slow commit.

| Attempt in the model | Result |
|---|---|
| The shortest commit as the baseline, without probes | A saturated disk looked like one with slow syncs, and stayed so. Probes now run only while no commit is under 2 ms. |
| Early nodes wait for the typical commit's end | No effect on the p99, and 3 to 5% less throughput |
| Blame bulk I/O for any commit that six drains can explain | Random sync delays cut the throughput to 179 of 500. It now applies only to shared disks and slow syncs. |
| Lower the limit only after two late intervals in a row | 26 to 31 ms on a shared quota. That now applies only to its start. |
| Ticks of 4 ms when round trips take much of the target | 450 of 500; without ticks 470 |

## Separate machines

The question: does division help, or at least not hurt, a node with a disk to itself, and does the rate limit work under a real cap? Three servers and a client with 8 cores each,
round trips of 3 ms through a tunnel that limits the uncapped runs, 10,000 writes/s, windows of 8 and 10 s, alternating. MiB/s@p99 (p50) in ms:

| Disk | Before | Time division |
|---|---|---|
| Uncapped | 129@48 (17), 117@45 (18), 99@49 (22) | 150@41 (20), 173@41 (22), 151@49 (27) |
| 100 MiB/s | 82@100 (22), 83@72 (15), 74@52 (15) | 93@100 (26), 93@77 (20), 86@72 (20) |

Neither version met the bound under the cap. The model reproduced the new one's miss once bulk requests had gaps (57 ms): a quota lets a short burst pass
at the device's full rate, which inflated the measured throughput. An interval now lasts until the disk was busy for 75 ms, which gives 16 ms in the model.
That fix was not measured under a real cap, and no run saturated an uncapped disk of a single node.

## Result: removed again

The final design against its parent, which already paces the leader's appends. Alternating runs on an otherwise idle VM; MiB/s@p99 in ms.
No run had an election, a failed request or a failed check. The same I/O without Raft reached 801@11 there.

| Load | Window | Parent | Time division |
|---|---|---|---|
| Main job | 20 s | 644@25, 682@20, 702@20 | 681@29, 749@19, 666@21 |
| Full load | 9 s | 255@106, 530@28, 399@25 | 276@28, 314@43, 520@25 |
| `--flood batches` | 3 s | 130@23 | 351@31 |
| `--flood records` | 3 s | 307@19 | 292@20 |
| 6 nodes, files of 256 KiB to 2 MiB | 3 s | 359@22 | 310@22 |
| CPU-seconds of the VM for one run of three loads | | 717 to 720 | 643 to 679 |

The main job's medians are equal, the full load's is lower, the batch flood leaves the latency bound, and the source is 417 lines longer. So the code was removed,
with package `commit` and the stepwise shortening.

**This does not refute the design.** The problem is the controller's collapse in windows of 60 s, and these windows are too short to show it: the parent already
has 85% of the roofline in them. No window of 60 s had been measured with either commit. Three further steps follow from the numbers:

- With a fixed bound of 2 MiB, a pause of 40 ms and no rate limit, the full load had 538@42 and 615@44. The rate limit probably costs that difference, and it is most of the new code.
- A commit's bulk writes may take 8 ms, which is too long for batch floods on a shared disk.
- Much of the time went into the controller for the model's scenarios, before the plain mechanism had been timed against its parent. The reverse order would have been better.

## Windows of 60 s

The main job on an otherwise idle VM, three rounds in this order. MiB/s@p99 in ms, and the share of the same run's disk probe.

| Code | Runs | Of the probe, % | Median write, ms | Cores per node | Idle median, ms |
|---|---|---|---|---|---|
| a8ff57eb | 431@34, 483@22, 426@34 | 35, 43, 38 | 7.4, 7.3, 6.9 | 2.4 to 2.8 | 2.9, 2.6, 2.2 |
| ccbb4e01 with time division | 644@25, 564@24, 582@26 | 49, 49, 52 | 11.4, 11.4, 11.1 | 1.6 to 1.7 | 2.6, 2.3, 2.2 |
| ccbb4e01 | 464@40, 531@24, 433@37 | 45, 47, 39 | 9.5, 9.7, 8.9 | 1.7 to 1.8 | 2.6, 2.4, 2.3 |

By itself the division gains 25% at the median, and lowers the worst p99 from 40 to 26 ms. Its worst run beats the best of both others, so it is back.
Two of its runs are inside the latency bound, and one of each of the others. Without it, one run's last replicas lagged by 12 s at the p99; with it, by 12 ms at most.
The windows of 20 s had hidden all of this.

## What it costs

Windows of 8 s, three rounds. The first was on a busy host.

| Load | a8ff57eb | ccbb4e01 | With time division |
|---|---|---|---|
| `--flood batches` | 67@51, 260@21, 269@21 | 239@24, 256@24, 260@23 | 314@37, 323@35, 342@31 |
| 6 nodes, small files | 222@27, 311@22, 359@20 | 219@28, 358@21, 305@22 | 226@37, 333@35, 335@24 |

Both leave the latency bound. The division stays, because the main job decides; bulk writes inside a commit need a smaller share.

The full load ran last, for 60 s, on a host that withheld 240 to 450 vCPU-seconds per run. 9a2974f2 gave 7@103, 10@86 and 10@104, and a8ff57eb 78@209, 92@229 and 118@285.
Small writes alone had a p99 of 72 to 96 ms there, so no import rate could meet the bound. That is near the floor of 8 MiB/s, so the rate limit probably blames bulk I/O for
the host's delay. It was not run without the division. The append tick saved little there: 36 to 40 µs per write and replica, against 40 and 41.

Wrong order: I restored the division after timing only the main job.
