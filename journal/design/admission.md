# Admission of inline bytes and downloads

## Problem

Only side files were paced. Inline data shared every FIFO queue with small writes (N1, N2), and a download had the
same share of the disk as all imports (N6). On the shared machine, with Pebble, one run each:

| `sidelog bench` | Goodput, MiB/s | Small-write p50, p99 |
|---|---|---|
| `--flood records` | 156 | 188 ms, 1.8 s |
| `--flood batches` | 123 | 3.1 s, timeout: 64 MB of batches filled the client's whole budget |
| `--consumers 3 --imports-in-flight 40` | 344, each consumer 304 | 6 ms, 14 ms |

## Options

| Option | Judgment |
|---|---|
| A lower sideload threshold | Measured before ([import-alternatives](import-alternatives.md)): 64 KiB files reach 135 MiB/s, 10% of the roofline. It does nothing for batches. |
| Sideload a whole batch | The cleanest for 4 MB batches: staged beside Raft, in chunks, with `O_DIRECT`. It changes the format, every reader and the size accounting, and leaves 32-255 KiB records. Not built. |
| A second Raft connection for large entries | A group's messages would have to stay on one of them, and the inboxes would still fill. Not built. |
| Priority inheritance in the client, the server and the writer | Needs every queue to see the small write that waits. Kept only in the writer, where it is one counter. |
| The writer waits for scheduler slots | Small writes share its goroutine. It asks for an allowance instead, and never blocks. |
| **Keep the shared queues short, and separate the others** | Chosen. |

## Design

| Queue | Mechanism | Test |
|---|---|---|
| Client's budget, stream and pipeline | Half of the budget, a second connection, and a second pipeline for blocking calls (`client/bulk.go`) | `client.TestBulkAppends` |
| Server's semaphore, inboxes, Raft frames | `admission.Window`, before the semaphore. It stops the stream's receiver, so order needs no further queue. | `admission.TestWindowFillsALinkWithoutALongQueue`, `TestGroupsShareTheWindowByBytes`, `TestGroupThatDoesNotCommitDelaysOthersOnlyUntilItsPermitExpires` |
| WAL batch and device | `logstore.bulkQueue`, up to the scheduler's bound | `logstore.TestSmallWritesOvertakeBulkWrites`, `TestWriterKeepsEachGroupsOrderAcrossSizes`, `sidestore.TestInlineAllowanceFollowsTheDisk` |
| Downloads (N6) | Weight 32 against the imports' 8 | `sidestore.TestReadsOfThreeConsumersOutpaceImports` |

- **What is bulk.** Size alone is wrong: after a stall, a hot group's 256 B writes form a batch of 128 KiB, and pacing that
  would make the next one larger. `api.IsBulk` also looks at the mean record size.
- **The window's signal** is the lowest commit latency of 50 ms, not the mean, so one slow group or one large batch does not
  close it. In a model of a FIFO link it uses 99 to 100% of 100 to 500 MiB/s, at a queue delay p99 of 6 to 12 ms.
- **Bulk bytes in the WAL** do lengthen the syncs that small writes wait for, so the controller should see them. Only an
  entry above the bound is discounted: a lower bound cannot shorten its sync, and the bound fell to its floor in the model
  (`TestEntryThatCannotBeSplitIsNoQueueDelay`). Bulk writes also pause for the baseline's probe.
- **Order.** Only asynchronous calls are ordered, so a small write from another goroutine may pass a blocking bulk call.
  A purely sequential writer keeps one pipeline, so its next append still fences one that timed out.

## What went wrong

- The first writer paused forever: the quota's zero `time.Time` saturates in `Sub`, and subtracting the slack overflowed.
- A large write of the node's own values counted as bulk, so a replica could become durable before its peers' addresses.
  A review found it (`TestLargeValueOfTheNodePrecedesLaterWrites`).

## On the quiet machine

Segment log, 4 s windows, one line per run. The variants were environment switches on a branch that was not kept. The
disk's short probes gave 3,659 and 4,865 MiB/s.

| Flood | Variant | MiB/s | p50, p99, p99.9, ms | Write amplification, upper bound | The same from `/proc/diskstats` |
|---|---|---|---|---|---|
| Records | Default; the host withheld 8 CPU seconds | 254 | 11, 48, 57 | 1.84 | 1.12 |
| | Default | 389 | 12, 38, 74 | 1.45 | 1.10 |
| | No window | 387 | 22, 170, 307 | 1.36 | 1.05 |
| | No queue in the writer | 328 | 12, 27, 34 | 1.49 | 1.15 |
| Batches | Default; the host withheld 8 CPU seconds | 336 | 14, 62, 103 | 1.25 | 1.04 |
| | Default | 381 | 14, 29, 37 | 1.14 | 1.03 |
| | No window | 427 | 17, 38, 53 | 1.16 | 1.01 |
| | No queue in the writer | 370 | 21, 47, 70 | 1.17 | 1.11 |

**No run was inside the bound, and none near 50% of the short probe** (16 to 35%; 33 to 56% of the sustained one below).

- The window is the gain for records, and the writer's queue for batches. For records the queue showed a loss, in one run.
  The client's part was not timed alone.
- The disk was only 60 to 80% busy. One goroutine copies a batch into the page cache and then syncs it, about 2 MiB in 5 ms,
  and a small write waits for two such batches. Direct writes from a second buffer are the next thing to try.
- Segments are removed and created rather than reused: up to 350 MiB/s of discards, which syncs wait behind.
- The report's write amplification exceeds the device's (a 2 s sample). The kernel charges a whole large folio to the process
  each time a frame dirties it, and a reused segment keeps the folios of its former frames. On ext4, an 8 KiB write over a cached
  file of 4 MiB writes was charged 2 MiB and cost 195 µs of CPU. After `FADV_DONTNEED` it was 8 KiB and 137 µs. A segment's pages
  are now dropped when it becomes a spare (54bc9d5). A flood of batches then reported 0.95, at most 1.09, instead of 1.88.
  That is one run each, at 64 and 250 MiB/s on a shared machine.
- On 300 machines the charge still grew from 6 to 22 GB/s. The scrub read reused segments, and the kernel's read-ahead (8 MiB) created large folios
  beyond their last frame. In a script on ext4, a write of 4 KiB was then charged 2 MiB. With `FADV_RANDOM` it was 4 KiB, but cold reads of 8 MiB took
  209 ms instead of 7; with an explicit `readahead` too, 27 ms. The scrub now does both. Three processes with 1,500 writes/s for 175 s, one run each,
  were charged 69 KB per write before, with 10 s at 1,176 MB/s, and 9.4 KB after, with at most 22 MB/s.

After these runs the writer's allowance was capped at 1 MiB, to trade goodput for latency. **That cap was not measured.**

| Other loads, one run each | Imports, MiB/s | p99, ms | Reads |
|---|---|---|---|
| 50,000 writes/s of varied sizes, 5,000 leader reads/s | 607 | 22 | Leader reads: p99 8 ms |
| Three consumers of every import | 342 | 14 | 361 MiB/s each; slowest download 1.0 s, highest lag 1.1 s |
| Main job (all its runs below) | | | Slowest download 60 to 88 ms |

The read weight was not timed alone, and downloads on 12 nodes were not measured.

## Where the disk goes in the main job

| Variant | Goodput, MiB/s | p99, ms | Device: MiB/s, busy, flushes/s |
|---|---|---|---|
| Default | 731, 616, 693 | 14, 15, 14 | 2,247, 1,881, 2,264; 95-98%; 1,070-1,320 |
| `allowedQueueDelay` of 5 ms | 779, 737 | 21, 20 | 2,463, 2,183; 98-99%; 870-1,060 |
| At most one WAL sync per 5 ms under bulk I/O | 613, 688 | 18, 21 | 2,055, 2,209; 92-94%; 630-880 |

The third default run had both probes: 3,659 MiB/s for 100 ms on a few files, and **2,284 MiB/s** over the imports' own footprint
for the length of the window. Of the short probe:

| Share | Use |
|---|---|
| 57% | Three copies of the goodput, which is 91% of the sustained probe |
| 2% | Uploads that were unfinished at the window's end |
| 3% | The WAL, metadata, and the difference between the device's sample and the window |
| 38% | Not available: the disk does not sustain the short probe's rate |

So the gap to 70% is the probe's, not the flushes'. The cadence cuts flushes by up to a half and gains nothing; it was dropped. 5 ms of
delay gains 7 to 20% but raises the p99 by 6 ms, and the load of varied sizes is at 22 ms already, so 3 ms stays.
