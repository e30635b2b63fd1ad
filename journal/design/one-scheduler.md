# One scheduler

## Problem

Five limiters stood between a bulk byte and the disk: the slot scheduler, its controller (3 ms of mean sync time), the
quota limiter, the admission window with its controller (5 ms of the fastest commit), and the writer's allowance. None saw
a small write's latency, and no metric said which was active. The quota limiter also took seven slow syncs for a quota and
kept its limit while idle (N10).

## Design

`internal/scheduler` has one queue and one controller; [architecture](../../docs/internals/architecture.md#scheduling) has the rules.

| Question | Options | Choice |
|---|---|---|
| Controlled variable | A rate, or bytes in flight | Bytes in flight, which follow a device whose speed changes. A partial permit makes them continuous down to a duty cycle of 1/128, so a quota needs no second limiter. |
| Which resource made a write late | One signal for all, or a budget for each | The leader's whole latency decides. A resource is exempt while bulk traffic adds under 1/8 of the target (a disk: 18%) to its own mean delay. Otherwise a slow link would close the disk too. |
| Followers | Leaders report latency in frames, or local samples | Local: a write is late if its wait for the WAL alone is. No wire change. |
| The client's part | Clients report it, or a fixed share | 20% of the target. The client's p99 was 19 to 21 ms with 20 ms in the node, so that is ample on one machine. |
| Log writer | An allowance beside the queue, or permits | Permits, without blocking. A 4 MB entry now pays its size, so the credit and the discount went. |
| Degraded peers | Filter the leader's samples, or not | Not filtered. A slow peer adds no delay to this disk, so the exemption covers it. |

## What failed in the model

`TestControllerUsesTheDeviceWithinTheTarget`, a FIFO device under virtual time:

| Attempt | Result | Change |
|---|---|---|
| Integrate the late share, with equal steps for all (d4aae2b) | A path of 30 ms was 85% used: all writes become late at once, and the bound fell too far. | Fall by the p99's excess, then hold until the late share is 0.8%. 94%. |
| Return the whole bound after a probe | p99 of 47 ms on that path, for a target of 38 | A quarter per round trip: 39 ms |
| Probe only after a decrease | A node that started beside a busy one kept a wrong baseline | Probe whenever the bound is reached |
| Trust the first probe | Target of 106 ms beside a node that spent a quota | The second highest |
| Lower quartile, then second highest, of 8 probes (f2ae0e9) | 2 to 8 MiB/s on an overloaded machine with the former; 103 of 500 in the model with the latter | A slow average must confirm the delay: 205. With 16 probes: 485. |
| 16 probes alone | A quota's stall spans the probe and becomes the baseline: p99 96 ms | Such a probe removes the highest one instead: 20 ms |
| Two slow probes at the start | The target stayed raised for 32 s: p99 96 ms under a quota | Six steady probes end it. Four also ended the noisy host's baseline (182 MiB/s). |
| A pause of 60 ms whatever the target | In 4 of 60 runs, nodes on one quota passed a wrong baseline around: 70 ms | A raised target starts the pause earlier: 0 of 140 |
| Steps that depend on the bound, for equal shares | With 12 nodes or a shared quota, the slowest node gets a quarter to a half of the median. The former controller gave it at least half of the mean. | Not solved. The test now requires an eighth. |

With quotas of 60, 125 and 250 MiB/s the model carries 49, 117 and 233 MiB/s at a p99 of 20 to 23 ms. No real quota was
measured. On one, e5d310c had a lower p99 (13 to 19 ms) at 54 to 70% of the unlimited goodput.

Giving the log writer a permit caused two bugs. It kept one that no batch needed, which stopped all bulk I/O (215dbf1). And a
commit that waited for space held the bound that rewrites need (82a7747, found by reading). A node under rebuild also took its
own catch-up for late small writes (b2ab48d).

## On one quiet machine

One run each, windows of 8 or 9 s, `--idle 0s`. MiB/s at a p99 in ms. The short probe gave 3,300 to 4,900 MiB/s.

| Load | e5d310c | First version | a9f8199 | With a change |
|---|---|---|---|---|
| Defaults | 775 at 15 | 713 at 20 | 777 at 19 | No growth past 5 ms of added delay: 742 at 15 |
| `--small-rate 100` | 880 at 11 | 896 at 19 | | The same: 800 at 14 (6 s) |
| Full load | 606 at 26.6 | | 305 at 24.7 | |
| 6 nodes, 256 KiB to 2 MiB, 2 consumers | 298 at 16 | 320 at 21 | 331 at 21 | Buffered: 381 at 21. That with a target of 1 s: 546 at 168 |
| `--flood records` | 388 at 17 | 364 at 21 | | |
| `--mixed --nodes 6`; slowest record under 1 MiB | 349 at 16; 0.65 s | 366 at 20; 0.72 s | | |

**The main guess was wrong: on this disk the limiters did not hold imports back.** The device is 98 to 100% busy at the former
bound. In the default load it wrote 2,303 MiB/s with 7 ms of added delay and 2,309 with 5 ms. A disk's bound therefore stops
growing at a quarter of the target. Under the full load the tail has other causes, and the first version gave up half of the
goodput for 2 ms, so a disk's exemption went from 2.5 to 3.6 ms.

A last series, on 9d63ffc, which also has the small write's shorter path. **The full load and the floods are slower than e5d310c.**

| Load | e5d310c | 9d63ffc |
|---|---|---|
| Defaults | 747 at 14.5 | 756 at 14.1 |
| Full load, two runs | 648 at 35.8, 600 at 23.2 | 398 at 29.3, 430 at 22.5 |
| `--flood records`; write amplification | 388 at 17 (above); 1.3 | 325 at 18; 1.6 |
| `--flood batches`; write amplification | 362 at 23; 1.1 | 223 at 18; 2.2 |
| N13's load with a kill | | Records under 1 MiB: p99 0.6 s, slowest 1.2 s. Catch-up 4.2 s, which outlasted the load. |

Under the full load the bound falls to 0.2 to 0.6 MiB, and the device idles for 12 to 19% of the time. With batches the bound of
`appends` is below one batch, so it becomes a duty cycle, which the former window never was. Two changes follow from that and
are not measured: an exemption of a quarter of the target, and no idle time on the commit path. The device's own counters show
a write amplification of about 1.1 for both floods, so the reported one is unexplained.

| Where the device's time goes | Written, MiB/s | Read | Writes/s | Flushes/s | Discards/s |
|---|---|---|---|---|---|
| Sustained probe | 4,113 | | | | |
| `--small-rate 100` | 2,710 | 23 | | 500 | |
| Defaults | 2,309 | 12 | 6,100 | 1,150 | 58 |
| 6 nodes, small files | 1,206 | 713 | 13,600 | 1,190 | 600 |
| That buffered, with a target of 1 s | 1,791 | 1 | 9,500 | 220 | 900 |

At the probe's rate, bytes take 66%, 56% and 47% of the first three loads' time. The rest is inferred to be flushes and small
requests; it was not isolated. The corrected sustained probe is as fast as the short one, so the explanation in
[admission](admission.md) was wrong. Small files miss 2x even without a bound, so they need fewer requests per file, not a scheduler.

"Buffered" wrote and read files of up to 4 MiB through the page cache, so that consumers cause no reads. It was not kept,
because its cost without consumers was not measured.

## Section N, on real processes

| | e5d310c | Now |
|---|---|---|
| N6: 30 readers of 64 MiB under the main job; slowest download | 1.4 s, so not reproduced | 2.0 s (a9f8199) |
| N7: 20,000 groups; 100,000 on a loaded machine. The fix is the batching of pieces, with 4 KiB as a read's lowest cost. | 1.5 s; not run | 2.0 s; 8.4 s |
| N8: thousands of records/s for one reader, cached and cold, 5 s after the writes | Not run; 99022a9: 332, 434 | 216, 57 |
| N8, after the sort, on a loaded machine | | 99, 119 |
| N9: half of 2.7 GiB truncated; time until the garbage is a quarter of the live bytes | Not run | 23 s, of which 16 are the wait for further truncations |
| N10: downloads before, and 5 s after, seven syncs of 100 ms, MiB/s | 1,607, 575 | 1,712, 1,661 |
| N13: `--mixed`, files of 1 to 6 MiB and a kill, on a loaded machine; catch-up, failed requests | 8.5 s, after the load; 43 | 3.1 s, under load; 3 |

**The sort** (`segmentlog/sort.go`) takes eight interleaved segments after a minute. One large output would break I15's room for
one segment, and sorting each segment alone leaves a quiet group few entries per read. So it is a series of ordinary rewrites,
each of which moves the next groups. It sorts at most 32 MiB/s. Records younger than that still replay slower than in 99022a9.

## Size

The replaced files had 917 lines and 37 constants. `internal/scheduler` and its four adapters had 1,110 and 27 at 82a7747. That
includes statistics, and the links and transfers use the package too, but the disk's side alone did not get shorter.

## Review

- A withdrawn request left its cost in its group's finish tags. A group whose clients timed out and retried got 1 of 200 grants
  beside one whose clients waited, which causes more timeouts. The cost is now refunded, and the groups share equally.
- A quorum request whose own `Submit` started a probe's pause waited for that pause, up to 60 ms. It now passes.

## Equal shares on one disk

The model's fairness check had been lowered from half of an equal share to an eighth of the median. With 12 nodes the slowest got
0.24 to 0.67 of an equal share. Scaling the decrease by the bound gave 0.44 to 0.66 and broke a shared quota's p99 (25.9 ms).
Letting only low bounds grow on a saturated disk passes the former check in 80 of 80 runs, so the former scenarios have it again.
With a quota, or with 12 ms of latency elsewhere (0.31 at worst), shares remain unequal.

A shared quota's p99 reached 25.6 ms once in 16 runs. With a growth step of at most 8% instead of 12%, the highest of 64 was 24.4 ms.

## The collapse in long windows

The full load with 30 s windows, three alternating runs, on a host that withheld 31 to 92 CPU-seconds in each:

| Controller | MiB/s at a p99 in ms |
|---|---|
| 5feea72 | 476 at 32, 480 at 27, 474 at 29 |
| The same without bc22d51 | 341 at 47, 340 at 45, 482 at 30 |

So bc22d51 does not explain the slow 60 s runs. In both slow runs here, imports fell from about 500 to under 15 MiB/s after 25 s
and stayed there to the end, while the p99 stayed at 17 to 110 ms. Throttling did not help those writes. Untested explanation:
segment rewrites start then, lengthen syncs in a way that the bound does not control, and take most of the lowered bound with their weight of 64.

Timelines of the disk, the bounds and the host's steal time refuted that explanation. One run of 60 s each at the full load, on 8be7f7e:

| Controller | Host withheld, vCPU-s | MiB/s | Median of each second's p99, ms | Note |
|---|---|---|---|---|
| Unchanged | 1,080 | 286 | over 300, with elections | The baseline raised the target to 150 to 1,100 ms |
| e5d310c | 1,076 | 7 | 60 to 1,500 | |
| A fixed bound of 2 MiB | 440 | 483 | 59 to 301 | The device itself fell from 1,750 to 1,000 MiB/s for 10 s, at 99% busy |
| Unchanged | 162 | 280 | 23 to 35, and 50 to 125 for 15 s | In those 15 s the device wrote 280 to 790 MiB/s at 81 to 93% busy, and added 12 to 32 ms under a bound of 8 KiB |
| A fixed bound of 1 MiB, 45 s | 37 | 573 | 25 to 42 | |
| No imports, 40 s | 1 | | 10 to 12 | Rewrites and discards of up to 90 MiB/s do not show in the p99 |

Maintenance took 20 to 90 MiB/s of the grants, so it did not crowd imports out. The virtual disk has slow phases of its own. The controller
answered each with a fall of 30% per interval to the minimum, and needed 4 s or more to grow back at 8 to 12% per interval.

The bound now doubles until it reaches half of the value at which the decreases began. The model has a disturbance of 1.2 s in every 6 s on a device of 1,000 MiB/s:

| Bound that returns at once | MiB/s | p99 under a shared quota; after a wrong baseline, ms (limit: 25) |
|---|---|---|
| None | 337 to 354 | 22 to 23; 22 |
| 0.7 of the higher of the bound and the last such value | 794 to 798 | 25 to 26; 29 to 37 |
| 0.5 of that | 796 to 802 | 23 to 24; 25 to 28 |
| 0.5 of the bound: chosen | 791 to 801 | 22 to 24; 22 to 24 |

## The resulting rules

For the disk, [time division](time-division.md) has since replaced the target, the bound and the duty cycle below.

| Part | Rule |
|---|---|
| Order | Classes share bytes by weight: what a quorum waits for 1,024; maintenance, appends of up to 1 MiB and clients' reads 64 each; catch-up 16; imports 8; verification 1. The groups of a class share equally. |
| Target | 80% of `--latency-target` between a small write's arrival and its result, or 1.25 times the latency without bulk traffic if that is higher. To measure that, nodes at their bound pause bulk traffic in the first 60 ms of every 2 s. |
| Bound | It falls when the p99 exceeds the target, unless bulk traffic adds under an eighth of the target to this resource's mean delay, or a quarter on a disk that does not stall. Otherwise it grows, and returns quickly to half of its value before a series of decreases. On a disk with more delay than that, it settles between 340 KiB and 1 MiB. Below one request it is a duty cycle, which also keeps a volume below its throughput quota. |
| Floor | Pauses never hold bulk traffic below 8 MiB/s, and there are none without small writes, in `appends`, or for what a quorum waits for. |

A link's delay is the lowest of the last four pings, so one congested peer lowers no bound. Nor does a delay below the target while the link carries under half of its peak rate. Connections within one host are not paced.

| Resource | Covers | Mechanism |
|---|---|---|
| `link_in` | Uploads of any client, and payloads and snapshots from peers | On Linux, the bound is divided by class into TCP receive windows, on top of each path's round trip and jitter. An idle link starts at its peak rate. One connection queues for at most a fifth of `--latency-target` or half a round trip, which also protects its sender's link. The Go client limits downloads alike. |
| `link_out` | Payloads, snapshots and catch-up to peers, and downloads of single records | Bytes per 2 ms. The bound falls only if the receivers' windows leave a longer queue. |

### Uploads and fetches

| Party | Rule |
|---|---|
| Uploads | A leader runs five large ones at a time, oldest first. Those under 6 MiB have their own queue. |
| Slow client | It continues outside the queue. Space is reserved for at most 64 times what it has sent, and a pause of 2 s returns the unwritten part. |
| Busy follower | The upload waits for it, so that no later quorum has to. It also waits for a voter that has returned since the upload began, and sends it the synced payload. |
| Slow follower | While the other voters are a majority, uploads leave out a degraded node, and for 5 to 20 s one that delays them while it writes under 10 MiB/s or an eighth of the leader's recent rate. |
| Fetch | Catch-up uses the replica that serves the fewest of the node's fetches. A fetch becomes urgent when another voter fails or its entry does not commit. It then has its own queue and buffers, on both ends. |

### A large inline append

An append of 32 KiB or more is **bulk**, unless it is at most 160 KiB of records that average under 2 KiB. Small writes pass it in every queue:

| Queue | Rule |
|---|---|
| Client | Bulk appends have their own connection and half of the budget. |
| Leader's workers, Raft connections | The scheduler's resource `appends` bounds the uncommitted bulk bytes. The rest waits at the leader's entrance and in the client. |
| Log writer, on every replica | A batch takes all small writes, and as many bulk writes as it has a permit for, from the groups in turn. A bulk write goes first if a small write of its group waits for it. |

One entry is never split, so a small write can wait for one batch of up to 4 MiB on each link and disk.

## Batch floods stay slower than e5d310c

MiB/s at the p99 in ms, on a quiet machine, in windows of 7 to 16 s:

| e5d310c | This design | No idle time after the writer's permit (not merged) | `--latency-target 23ms` | `1s` |
|---|---|---|---|---|
| 354 at 22, 357 at 23 | 235 at 23, 288 at 22 | 263 at 25, 299 at 24 | 270 at 20 | 406 at 98 |

I had guessed that a 4 MB batch under a lower bound idles the writer needlessly. Removing that time gains 4 to 12% and costs 1 to 3 ms, which is
a trade: the bound was 1.6 to 4 MiB, and the tail already at the target. Why e5d310c carries more at the same p99 was not found.

## The dip under the full load is open

Windows of 60 s on a quiet machine gave 387 MiB/s at a p99 of 43 ms against e5d310c's 556 at 29, and later 542 at 27 against 440 at 36.
In the first, imports fell to 0 for about 15 s, while the p99 stayed at 35 to 53 ms and the disk discarded 200 to 330 MB/s.

The hypothesis: under a low bound recycled files expire, and overdue ones are unlinked whole, which keeps the p99 high and the bound low.
To provoke it, two direct writers with 32 MiB requests ran for 3 s in the middle of a window of 32 to 34 s.

| Variant | MiB/s over the window | p99, ms |
|---|---|---|
| Unchanged | 156, 278; in a second series 375, 438 | 438, 114; 121, 108 |
| Unlink steps without a permit, spread over all 5 s (a8ab38c) | 318, 384 | 1,614, 1,655 |
| A minimum bound of 256 KiB | 261 | 158 |
| Both | 417 | 1,049 |
| Steps spread over the last 2 s (b637175), second series | 404, 284, 343 | 163, 105, 94 |

Spreading over 5 s recovered sooner in 3 of 3 runs, but small writes took up to 2.3 s during the disturbance, probably because each
truncation forces a journal commit. Spreading over 2 s changed nothing. Both were removed in 39e5fb2.

A second fault showed in 3 of these 11 runs: a probe during or after the disturbance raised the target from 20 ms to between 39 and 63 ms,
and the p99 then stayed near 100 ms or above for several seconds.
