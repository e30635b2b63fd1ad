# Trading goodput for latency on the disk

This continues [the full load's tail](full-load-tail.md). Cells are MiB/s@p99 in ms, and "m" is the median of the seconds' p99. Each series had its own quiet VM with 32 cores.
**Small files and linking consumers were inside the latency bound in the last runs. The batch flood and the full load are not.**

## Problem

Three loads left the bound with goodput to spare. The disk's scheduler did not react to any p99: its bound follows the mean commit time and stops at one request,
its ticks are unconditional, and its rate limit needs writes that are late for 5% of the time.

## What each control gains

One run per load, in which the variants took turns in slices of 1 s. A slow phase of the device spoiled the batch flood's pooled figures, so that row has medians.

| Load | Unchanged | No ticks | Others |
|---|---|---|---|
| Main job | 704@21 | 563@20; with a bound of 1 MiB 454@13 | |
| Small files on 6 nodes | 354@26 | 320@21 | No request in the last 4 ms before a tick: 282@22. A late commit is followed at once: 359@24. |
| Full load | 504@37 (m27) | With 1 MiB: 278@52 (m32); without the append tick too: 386@24 (m19) | |
| Batch flood | 238, m28 | | Twice the gap after a large commit: 207, m21. Three times: 230, m23. A duty cycle on `appends`: 109, m16. |

## The low-latency mode

It drops the ticks, halves the bound and doubles the gap. Commit f074493c has it. The question was when to use it.

| Trigger | Main job | Small files | Batch flood |
|---|---|---|---|
| None | 829@20.9, 773@22.8, 774@20.0 | 406@27.0, 424@23.0 | 343@34, 363@33 |
| Five more intervals of 100 ms with a p99 above 22 ms than below | 818@21.0 | 406@25.0, 473@23.2 | 370@29, 348@25.3 |
| Over 0.8% of the writes above 21 ms | 683@46 (m22) | 386@25.0, 452@23.0 | 264@43, 388@25.7 |
| Over 0.8% above 18 ms; share of the time in the mode | 653@22.3; 19% | 400@20.9, 384@21.9; 28, 47% | 255@37, 336@25.6; 65, 78% |

The windows had 8 to 25 s. Release a8ff57eb had 397@20.2 with small files and 114@28 in the flood, on the second row's VM.

**Wrong guess: that the node sees the client's p99, less 1 or 2 ms.** The median interval's p99 in the node was 14 to 16 ms where the client's median second had 20 to 21.
A busy client holds a write for the append tick, and a few commits cause the pooled p99, so most intervals look timely. The first two triggers therefore changed little.

The code uses 19 ms, because 18 ms put the main job into the mode for a fifth of the time. **That value lies between the last two rows, and was not timed here.**
An interval with a stall clears the count of late writes. Otherwise the model's overloaded host lost 3% of its throughput for no lower p99.

The batch flood stays outside although the mode is mostly on. The duty cycle on `appends` is the only control that took it far inside, at a third of the goodput. It was not tried as a closed loop.

## The full load

| Variant, one run each | Window | Result | The seconds' p99 |
|---|---|---|---|
| The mode always on, and no append tick | 50 s | 322@140 | 13 to 25, except three with 232, 459 and 397 |
| `diskmodel` with 150,000 writes/s, right afterwards | 35 s | 886@15 | m12 |
| The first trigger | 40 s | 390@43 | m29 |
| The last trigger, and no append tick in the mode | 12 s | 383@23.3 | m23 |

So the ordinary seconds can be inside the bound at about 320 MiB/s, but only without both ticks: the append tick alone raises the p99 before the imports from 13 to 19.5 ms.
Two stalls of the first run then decided its p99. Their cause is unknown. The model had none, so this does not show that the device causes them, but the model
overwrites its log, and the nodes' logs take new blocks. The append tick stays, because no long window was inside the bound without it, and it saves CPU time.

## Linking consumers

The consumer removes its link before the truncation, so the node's unlink frees the file. An exported file is read-only, which ruled out freeing it in steps: three nodes
each discarded up to 64 MiB at once, at any import rate. 9f2f655f took a write lease as proof that no process has the file, and was reverted.

| Exported file without a consumer | Unpaced, 10 s | Other runs |
|---|---|---|
| Unlinked whole: chosen | 509@26.4 | |
| Freed in steps | 395@23.3 | 24 s on another VM: 453@20.5. At 200 MiB/s: p99 21.6 and 19.1. |
| Recycled | 764@20.5 | |

Freeing in steps is not safe. The lease does see descriptors and mappings, also of another user and through a bind mount of the directory or an overlay. It does not see a reference that is
not open yet. Where `open` raced with the removal of the link, the descriptor's file was shortened in 6 of 13,498 rounds, and a bind mount of the file itself, as a container gets it,
lost its bytes without any race. A delay after the removal would only make the first case rarer. `disk.TestExportedFileIsNotShortenedAfterTheRemovalOfItsLink` fails with the lease.

Recycling is not safe either. A crash can undo the consumer's unsynced unlink after a direct write has put another group's bytes into the file, whereas a journal orders a truncation after that unlink.
A database that keeps its files beyond the truncation gains from neither.

## A real quota

The question, which one machine cannot answer: does the rate limit find a quota, and is the p99 worse than the release's? Three servers with disks capped at 100 MiB/s and a client,
4 cores each, 5,000 writes/s, 12 imports in flight, alternating windows of 42 s. The build had the first trigger.

| | Release a8ff57eb | Now |
|---|---|---|
| Result | 60@78, 67@49, 88@41 | 78@77, 76@47, 70@86 |
| Median second's p99, ms | 56, 43, 39 | 29, 21, 22 |
| Last replica, p99 | 10.8 s, 9.5 s, 53 ms | 99, 96, 75 ms |

Neither is inside the bound. The release is late in nearly every second. Now, 3 to 5 seconds of the first 14 have 79 to 186 ms, which fits the search for the quota and its trials.
Two runs had no second above 32 ms afterwards.

## Review of the scheduler

- **The model passes for its seed only.** With seven other seeds for the arrivals, the scheduler without the mode failed 8 of 259 scenario runs: "12 nodes", three quota scenarios and "overloaded host".
  Whether a rate limit starts decides them. The test is deterministic, so it does not fail by itself, but any change of the scheduler can fail it.
- "Two slow syncs" went from 374@24 to 481@39 with the mode, within its limits. Without the mode, two of eight seeds gave that too.
- From reading: the rate limit's trial and expiry times have no monotonic reading, so a clock that is set back keeps a limit for that much longer.
- `bench --fault` with `slow-disk`, `full-disk` and `stall` for 8 s, beside 80 MiB/s on a busy machine: no failed request or check, and the rate returned. One of three `stall` runs had
  7 s at 9 to 54 MiB/s, 10 s after the fault. The two repeats logged the rate limit, which never started, and had no such phase.

## The main job on the final code

Windows of 60 s, alternating, each pair of columns on one VM. † marks a host that withheld over half a core.

| 3299f106, without the mode | 1597b4e7 | Release a8ff57eb | 1597b4e7 | Release a8ff57eb | aa466f36 |
|---|---|---|---|---|---|
| 752@42 | 762@23 | 669@24 | 765@27 | 275@39† | 104@71† |
| 743@20 | 626@28 | 304@44† | 690@21 | 154@401† | 291@227† |
| 650@22 | 516@22 | 432@44 | 600@22 | 234@29† | 547@502 |

The commit without the mode also leaves the bound in one run of three, so the misses predate it. The median goodput is 16% lower with it. But every series falls from run to run,
and the final code always ran second, so these runs neither show nor exclude a cost.

In the opposite order, 1597b4e7 had 593@72, 620@27 and 495@55†, and 3299f106 had 648@26, 655@23 and 456@35†. So the final code has 5 to 21% less goodput in four of the five quiet pairs,
and a higher p99 in three. That is probably a regression. The mode is the first suspect, but the two commits differ in more, so it needs a series with only f074493c reverted.
