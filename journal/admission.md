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
