# Shedding load in the client and in the node

## Problem

Three nodes with one core each, one open-loop client, a timeout of 2 s, on the shared machine:

| Offered | Result |
|---|---|
| 50,000 reads/s | None completed after 6 s. 163,000 goroutines and 3 GiB, and a node was marked degraded. |
| 100,000 keyed appends/s to 2,000 groups | 46,000/s, falling to 8,000/s within 10 s while the nodes stayed busy. It had not recovered 4 s after the load. |
| 300,000 plain appends/s to 2,000 groups | All succeeded: a backlog only makes the batches larger. With 20,000 groups they collapse too. |

| The client's CPU time during the reads | Share |
|---|---|
| The calls, half of it in gRPC's stream set-up, and nearly half in assisting the collector | 44% |
| Scanning and copying stacks (overlaps the above) | 23% |
| Timers | 15% |
| The goroutines that poll stalled attempts | 13% |

Every pending read had a gRPC stream, two timers, a deep stack and, after 200 ms, a second goroutine. Appends were bounded,
but by bytes: a stream may hold 21,000 small requests in its node, which is more than 2 s of work. Every queue is FIFO, so every answer was late.

## Options

| Option | Judgment |
|---|---|
| A deadline in each request, checked before the proposal | Not built. The wait is in flow-control buffers, which the node cannot time without the client's clock. A FIFO queue that drops only expired work also settles where each survivor has no time left to commit. |
| LIFO under load | It breaks call order, and starves the oldest calls of a closed loop. |
| Refuse at the call, from queue length and rate | After a quiet period the rate is the demand, so a harmless burst is refused. A callback that appends again would recurse. |
| Refuse from the last round trip | It lags by one round trip: at 3 times the capacity, a delay of half the timeout is seen when the queue is 1.5 timeouts long. |
| A window with a fixed target delay | It would also slow loads that have long deadlines or none, and gain from deep batches. |
| **Refuse when a call is about to be sent, from requests in flight and answer rate, only after late answers** | Chosen. |

## Design

`client/shed.go`. By Little's law a request takes the number in flight times the time per answer. A call with less time left than a margin times
that is refused. The count is current, so the estimate does not lag. The margin is 0 until over 5% of the answers are late, rises to
at most 2, and decays over 20 s: a cluster that meets its deadlines refuses nothing. Only batches without a sequence are shed, so
order and deduplication are not involved.

Reads first wait for one of a node's 1,024 slots, before any of the costs above. A slot expires after 0.5 s, so that downloads and reads
that wait for an offset do not block the others, and the waiters of a dead node get to see the new route.

## Results

A separate machine, three alternating runs, before the last correction of the estimate's expiry and before the nodes' pacing. Its host withheld 41 to 505 CPU seconds
per run, so the runs differ more than they should. The three loads ran at once on three clusters of one-core nodes. Each figure is the successes per second from
second 5 to 15, with a timeout of 2 s. Appends were offered at 3 times the rate of 20,000 blocking callers just before, of which the percentages are.
That understates the capacity, which grows with the batches.

| Load | Before | After |
|---|---|---|
| 75,000 reads/s | 167; 36; 0 | **35**; 21,300; 15,800 |
| Keyed appends, 2,000 groups | 24,500 (114%); 0; 10,000 (52%) | 3,800 (53%); 19,000 (126%); 12,500 (77%) |
| Plain appends, 20,000 groups | 8,300 (35%); 4,300 (31%); 39,200 (268%) | 43,100 (187%); 26,000 (112%); 51,400 (282%) |

In the first run after the change, which lost the 505 s, reads still collapsed, at 252 MiB. Probably the client could not even start 75,000 goroutines per second.
On the shared machine, 70,000 reads/s gave 24,000 to 29,000/s with all three nodes at a full core, and 200,000 plain appends/s gave 23,000 to 33,000/s
against 0 before. Without deadlines the same nodes took 70,000/s from a backlog of 2 s. On virtual time, a FIFO server keeps 93 to 96% of its capacity.

## Wrong guesses

- Measuring all the time. Without a backlog the rate is the callers', and a review showed that one cancelled call made an idle client refuse 84% of a burst.
  One stall did the same for seconds. Now only deadlines count, and an estimate needs five intervals with a backlog and expires 1.5 s after the last.
- Refusing a read only when it gets its slot. The goroutines of 2 s then wait, and a client short of CPU time collapsed again. It is now also refused on arrival.
- Counting a cancelled read as an answer. It frees its slot early, which inflated the rate: 74% of the capacity in the model instead of over 90%.
- One margin for all callers of a node. With syncs of 300 ms, one gRPC client with a timeout of 300 ms made the node refuse 954 of 4,798 appends of an HTTP
  client that waited 30 s, and 262 of 11,997 with a timeout of 2 s. The previous release served them all. A node now refuses only the timeout
  classes (powers of 2, and HTTP) that had a late answer within 20 s.
- A margin of up to 3 keeps the queue shorter than necessary, and a node's capacity depends on the batches that a queue forms.

## Limits

- The first timeout or two of an overload are lost, because late answers are the evidence.
- Calls that succeed under overload take half of their timeout or more.
- Uploads, and bulk appends below 257 pending calls, are not shed.
- Reads that take over 0.5 s each, such as large pages on a slow link, are limited only to 2,048 starts per second and node.
- Shedding cannot shorten a latency that does not come from the queue, and it lowers the answer rate, which raises the estimate. On virtual time, with commits of 600 ms
  and a timeout of 1 s, 11,500 of 60,000 appends succeeded, against 40,000 without shedding. Suspending it after late answers from a short queue is untried.
- A timeout near the unloaded round trip also makes answers late. The client then sheds down to 256 pending appends, without gain.

## In the node

Stubs and HTTP clients still collapsed. The node now runs the same estimator on its small and its bulk appends (`server/append_admission.go`).

| Option | Judgment |
|---|---|
| Refuse instead of blocking when the limit on bytes is reached | It breaks loaders that rely on backpressure and have no deadline. |
| Refuse from the latency of the last answer | It refuses on a long link without any overload, and lags by one round trip. |
| **The client's estimator, with `timeout_ms` on streams** | Chosen. A stream without the field keeps its backpressure. |

Three nodes with one core each, a timeout of 2 s, four clusters at once on a separate machine. Each run first measures its capacity with a closed loop for 3 s, and then offers
three times that. Cells are the goodput as a percentage of that capacity, in three runs.

| Load | Before, seconds 6 to 12 | First version, seconds 6 to 12 | Cheap refusals, seconds 6 to 12; 12 to 18 |
|---|---|---|---|
| Stream, 20,000 groups | 0, 0, 0 | 24, 63, 66 | 54, 70, 58; 120, 125, 88 |
| Stream, records of 4 KB | | | 46, 3, 3; 121, 0, 0 |
| `OrderedAppender`s that are replaced after a failure | 70, 86, 120 | 57, 91, 81 | |
| Go client, keyed | | | 39, 112, 85; 97, 96, 60 |
| Small gRPC `Append` calls | 0, 0, 0 | 0, 0, 0 | |
| Small HTTP appends | 0, 0, 1 | 0, 14, 12 | |

**The last column's host withheld 276 to 698 vCPU-seconds from each run**, so it shows only that a stream recovers, not how well. The first two columns alternated, and lost 6 to 98.

- The first version copied and routed a request before it refused it. The check now comes first, and a refusal takes about a tenth of the node's time.
- The streams of 4 KB records collapsed twice, with a latency just below the timeout. Probably one starved core could not read 100 MB/s, and the node does not see the wait in front of it.
- An `OrderedAppender` gains no goodput, because its failure already drops its queue. Its timeouts fell from 20,000 to 26,000 a second to at most 8,000.
- **Small calls were then not shed.** By a profile, gRPC takes two thirds of such a call, so three times the capacity leaves nothing for the rest, and the driver's own process collapsed too.
  Shedding them only added a fault: when slow commits make some calls late, the estimator mistakes that for a queue. Bulk calls of 100 KB kept their goodput in one run on the shared machine.

The driver is `internal/tools/loadbench`, in the commit "Add the driver that timed overload, keys and conditions".

## A second trial, for 30 s

Someone who had not written the shedding offered three times the rate of a closed loop to one node, with a timeout of 2 s, and then read every record back.
No acknowledged record was missing or doubled, and none of over 20 million that had got `overloaded` was in a log. The data was on tmpfs. **No host was quiet:**
the separate one withheld 182 to 345 vCPU-seconds from each run. A closed loop also understates the capacity.

A call below 32 KiB need not be bound by the CPU. With delayed syncs, the disk bounds it. Cells are thousands of timely appends per second, in seconds 10 to 20 and 20 to 30 of each run:

| Calls, delay of a sync, host | Closed loop | Not shed | Shed |
|---|---|---|---|
| gRPC, 16 KB, 50 ms, shared | 1.6 to 2.4 | 0.6, 0.1; 0.3, 1.4; 1.3, 0.0 | 2.5, 2.1; 2.3, 3.5; 3.2, 2.8 |
| HTTP, 16 KB, 50 ms, separate | 1.5 to 2.2 | 0.5, 0.4; 2.9, 2.9; 1.3, 4.2 | 3.3, 4.2; 3.9, 2.0; 2.0, 4.6 |
| gRPC, 4 KiB, 100 ms, shared | 4.6 to 5.1 | 0.0, 0.2; 0.1, 0.1 | 3.3, 2.8; 1.8, 1.6 |
| gRPC, 64 KB, 5 ms, separate | 2.5 to 2.8 | | 3.5, 1.0; 3.1, 3.6 |

**So calls are now shed from 4 KiB on.** The price is that those calls share the fault of a slow disk, which counts as an overload.

Calls of 100 B are bound by the CPU. On a node with one core, in three runs, serving a gRPC call took 61 to 67 µs, and refusing it 37 to 40. Three times the capacity then needs
1.8 cores for the refusals alone. Refusing in gRPC's `InTapHandle`, before the call has a goroutine, took 11 µs. That bounds the goodput at about 58%, knows neither the size nor the
group, and needs a measure of the queue in front of the node. It was not built. In open-loop runs the driver's own gRPC client collapsed first, while the node was idle.

Streams to a node with one core are bound by the CPU too:

| Stream | Goodput in the same windows, as a percentage of the closed loop |
|---|---|
| 100 B, shared host | 74, 60; 62, 62; 86, 67 |
| 100 B, separate host | 0, 0; 73, 0; 21, 51. In the first two runs many refusals had another code, probably because leaders had moved, which the driver does not follow. |
| 4 KB, separate host | Below 1 in all three runs |

One core cannot read 270 to 700 MB/s beside its other work. The queue then forms in the sender, whose requests leave with milliseconds left, and the node sees few late answers.

The driver is in the commit "Add the driver that timed sustained overloads and read their records back". Its variants were environment switches that were not kept.
