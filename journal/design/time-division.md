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

## The second controller

The question: what causes the three regressions, and what remains of the gap to `diskmodel`? Variants took turns in slices of 2 s within runs of 24 to 84 s, on one VM per series.
Cells are MiB/s@p99 in ms; "m" is the median of the seconds' p99, because one slow phase of the device decides a pooled p99.

### Where the time goes

A fixed bound of 2 MiB, a pause of 40 ms, no rate limit. Means per commit in ms.

| Load | Result | Encode | Frame (drain) | Record | Commits over 8 ms | Disk idle between commits | Freed |
|---|---|---|---|---|---|---|---|
| Main job | 771@24 | 0.1 | 2.0 (1.3) | 1.0 | 2% | 0% | 32 MiB/s per node |
| Full load | 473@55 | 0.4 | 3.7 (1.8) | 1.6 | 27% | 1% | 23 |
| Small files, 6 nodes | 407@40 | 0.1 | 6.8 (3.0) | 4.0 | 82% | 0% | 5 |
| Main job, no recycling | 405@30 | 0.1 | 2.9 (2.0) | 1.4 | 9% | 0% | All |

`diskmodel` gave 924@11, and 500@30 without recycling. Uploads never left the disk idle, so more upload slots cannot help. The gap is the commit's own passes,
in which no bulk request runs. The tail is the commits that miss the next tick. In a batch flood, a slow commit spends 5 to 8 ms in the page cache and 5 in its sync.

### Each change by itself

| Change | Load | Without | With | Kept |
|---|---|---|---|---|
| An extension of `log-tail` instead of the third sync (measured by omitting that sync) | Full | 473@55 | 530@52, and 17% slow commits instead of 27% | Yes |
| No request starts that would outlast the tick | Main | 771@24 | 755@20 | Yes |
| A bound of 1 MiB | Full; small files | 499@44 (m33); 407@40 | 484@32 (m25); 368@27 | While commits are slow |
| A bound of 3 or 4 MiB | Main | 771@24 | 779@33, 794@62 | While commits are fast |
| A gap after an oversized entry | Batches | 336@50 | 289@29 | Yes |
| Ticks of 10 ms, with an append tick of 4 or 5 ms | Main | 743@21 | 750@25, 725@23 | No |
| A late commit is followed at once | Full | 530@52; 499@44 | 416@61; 442@59 | Only after a long drain |
| A pause that ends at a fixed phase of the period | Full; small files | 530@52; 407@40 | 493@115; 465@114 | No |
| File syncs wait for a permit | Main; small files | 771@24; 369@26 | 822@23; 305@36 | No |
| Freeing in steps of 16 or 64 MiB | No recycling | 405@30 | 405@33, 434@55 | No |

The extension needs no migration: earlier releases read its record as one without a summary. The record holds the extension's checksum, which rules out a stale one.

### The rate limit

It caused the collapse. A second design that still lowered the limit in each late interval took the main job from 800 to 190 MiB/s in a slow phase of the device, left it there
afterwards, and halved the full load (249 against 462). No measurement of one stall tells a quota from such a phase, so the limit is now a hypothesis that is tested.

| Attempt, in the model | Failure |
|---|---|
| Blame by the drain, or by six drains on a shared disk | It either misses 12 nodes on one disk, or blames random stalls. |
| Remove a limit that does not help, at any time | Nodes that share a quota measure it in turn, and never agree. Limits now start on the wall clock. |
| Grow the limit until writes are late | One unrelated late interval in ten keeps it low for ever. |
| Remove it once it has grown by half | One node takes the others' slack without being late. |
| A fixed limit, and trials without it after 2, 10, 50 and 250 s | None. Chosen. |

**Under a real cap it is worse than the first controller.** Three nodes with disks of 100 MiB/s, round trips of 2 ms, 5,000 writes/s, windows of 24 to 30 s, on hosts whose p99
without imports was 24 to 95 ms: the first controller gave 91@45 (one run); this one 82@98 and 83@93, and 90@156 and 84@110 after two corrections. A node's limit of 86 to 92 MiB/s removed
all of its late intervals, and two runs ended with seconds of 19 to 30 ms. But finding the limit takes 2 to 10 s, the early trials stall, and a node that is late for other reasons abandons it.
The corrections: gaps between bursts count in the throughput, because another node's stalls cause them, and a limit is judged by the lateness that it removes.

### Results

| Load and host | First controller | Second | a8ff57eb |
|---|---|---|---|
| Main job, 60 s, 86 to 110 vCPU-seconds withheld (one run, earlier limiter) | 334@36 | 544@26 | |
| Main job, 60 s, quiet (one run, earlier limiter) | | 735@23 | |
| Full load, 60 s, 353 vCPU-seconds withheld (one run, earlier limiter) | 7 to 10, above | 216@440 | 78 to 118, above |
| Full load on 16 cores beside 24 busy loops, 12 to 20 s (one run, earlier limiter) | | 96@590 | 5@1,614 |
| Main job, 20 s, quiet, alternating | 695@24, 763@21, 647@23 | 710@22, 581@23, 633@23 | |
| `--flood batches`, 5 s, likewise | 248@76, 346@35, 330@37 | 337@30, 286@32, 327@30 | 214@25 on another VM |
| Small files on 6 nodes, 5 s, likewise | 296@27, 228@29, 284@24 | 376@26, 367@28, 352@33 | 314@21 on another VM |

The last replica's p99 lag was under 0.2 s in these runs. On a quiet host the main job gains nothing, and its median in short windows is 9% lower, within the ranges.
Floods and small files remain outside the bound: one entry of 4 MB takes a commit 10 ms, and six nodes cannot have less than one request each in flight.

Wrong guess: that the model would do for the quota. The real cap couples the nodes through their uploads, and I tried it last.
