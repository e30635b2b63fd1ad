# The cost of a small write

All figures: 3 nodes on one 32-core VM and one disk, 256 B Zipf(1.1) writes through the client, no imports, no tails,
4 s windows, three alternating runs of each commit unless it says "one run". The VM's host was shared, and withheld
between 0.4 and 120 vCPU-seconds in a 25 s run, so single runs differ by a factor of 2.

## Roofline

- Latency: an idle WAL sync takes 0.35 to 0.7 ms. A write waits for half a sync, its own sync and four loopback hops,
  so the floor is about 1.2 ms at the median. The disk's own sync p99 is 3 to 12 ms.
- Disk: a record is written to the WAL, by a flush and by at least one compaction, on three replicas. At 1,900 MiB/s
  and about 300 stored bytes that is 740,000 writes/s. The shared disk, not the CPU, bounds the peak with 200 groups.
- CPU: with 20,000 groups almost every write outside the hottest groups is a Raft entry of its own, on cold memory.

## Wrong guesses

- "p50 of 8 ms on tmpfs means a hidden timer." It was the machine: the guest kernel packs threads onto few vCPUs, and
  the same binary gave 1.9 ms minutes later. Local figures were useless for latency; only CPU profiles carried over.
- "Fewer workers mean fewer wake-ups." One run each at 150,000/s: 8 workers p99 9.1 ms and 6.5 cores per node,
  2 workers 9.7 ms and 5.8 cores, 1 worker 41 ms. `GOMAXPROCS=8` halved the CPU and tripled the p99. Kept 8.
- "The collapse at 20,000 groups is the client's probing." It was Pebble's write stall, below.

## Fewer messages, fewer allocations

Raft announces each commit index with an empty append that the follower acknowledges: 4 of the 8 messages of a write to
a quiet group. Leaders now send one unanswered announcement, at once if the follower serves readers or the worker is
lightly loaded, and otherwise at the next tick. Members and the log's base moved inline, since following their pointers
was 7% of the profile. Envelopes are decoded on the worker into reused memory; they and their task lists were a seventh
of all allocated bytes. These were timed together, not apart:

| 150,000/s | Before | After |
|---|---|---|
| 200 groups, p99 | 14.3, 14.3, 12.2 ms | 9.9, 9.7, 10.4 ms |
| 200 groups, cores per node | 5.1, 4.9, 5.1 | 4.7, 4.7, 4.6 |
| 20,000 groups, p99 | 29.1, 23.3, 18.3 ms | 18.3, 18.4, 26.0 ms (no clear gain) |
| 20,000 groups, cores per node | 6.7, 6.8, 6.7 | 6.1, 6.2, 6.2 |

## Write stalls

Large WAL batches look like queue delay to the disk scheduler, which lowered its bound and so slowed Pebble's flushes
until all four memtables were full. One run of each variant, 5 s, closed loop:

| Variant | 200 groups, 16,384 in flight | 20,000 groups, 65,536 in flight |
|---|---|---|
| As it was | 513,000/s, 1.7 s stalled | 350,000/s, 0.8 s stalled |
| Flushes and compactions unscheduled | 637,000/s, no stall | 351,000/s |
| That, and value separation from 200 B | 767,000/s | not run |
| That, with no compaction and no compression | 810,000/s | not run |
| Unscheduled, `GOGC=400` without a limit | not run | 487,000/s at 1,430 MiB RSS |
| The same with value separation | not run | 527,000/s |
| As it was, on tmpfs | not run | 464,000/s; the collector took 27% of the CPU |

Chosen:

- A flush bypasses the scheduler only while it is slower than twice the WAL.
- L0 is compacted after six flushes instead of two. Every memtable spans all groups, so each such compaction rewrites
  the whole level below.
- The collector's headroom follows the scanned heap instead of the live heap.
- A worker's turn ends after 128 replicas.

Those four together:

| | Before | After |
|---|---|---|
| 200 groups, 32,768 in flight | 556,000, 336,000, 321,000/s | 768,000, 749,000, 744,000/s |
| 20,000 groups, 65,536 in flight | 254,000, 156,000, 195,000/s | 274,000, 319,000, 430,000/s |
| 20,000 groups, 150,000/s, p99 | 37, 116, 28 ms | 159, 38, 32 ms (no gain) |

## Not taken

- **Value separation** gave 8 to 20%. Pebble 2.1 marks it experimental, and blob files keep truncated bytes until they
  are rewritten, which would weaken "truncation frees a full disk". Worth another look when it is stable.
- **Answering when the followers have committed**, ahead of the leader's own sync, would make a write wait for the
  fastest majority. It is safe, but the simulation's oracle defines "committed" as applied on some replica, and fault
  suites must pass unchanged after a speed change. Reverted without timing.

## What limits 20,000 groups

Worker time per entry: 45% of a node's CPU, a third of it inside Raft, whose pointer-based messages are a third of all
allocated bytes, plus the collector's work for them. Going further needs a Raft core with value types, or a log
format that does not pass small entries through an LSM tree.

## The client's receivers

An execution trace at peak load showed every goroutine of the nodes half idle, and the client's three receiving goroutines
83 to 91% busy, two thirds of it in callbacks. CPU profiles had hidden that, because the client's total was small. Under a
backlog, up to 8 further goroutines now run the callbacks. More streams per node would also have worked, but multiply the
packets on a large cluster.

In the same comparison the nodes stopped allocating three buffers: Pebble's batch (18% of allocated bytes), the entry that
Raft copies anyway (3.5%), and the decoded record (3%). They were not timed apart.

| 5 s windows | Before | After |
|---|---|---|
| 20,000 groups, 65,536 in flight | 353,000, 442,000, 566,000/s | 531,000, 626,000, 648,000/s |
| 200 groups, 32,768 in flight | 850,000, 890,000, 887,000/s | 1,056,000, 955,000, 886,000/s |
| 20,000 groups, 150,000/s, p99 | 39, 35, 50 ms | 41, 31, 47 ms (no gain) |
| 200 groups, 150,000/s, p99 | 9.3, 46, 9.6 ms | 16, 7.7, 10 ms (no gain) |

## What makes the tail

A temporary build logged every write slower than 12 ms beside each collection, flush, compaction, slow sync and slow
worker turn. At 150,000/s with 20,000 groups, two runs of each variant:

| Variant | p50 | p99 | RSS |
|---|---|---|---|
| Default | 4.9, 3.5 ms | 56, 23 ms | 500 MiB |
| On tmpfs | 1.8, 1.7 ms | 25, 30 ms | 490 MiB |
| `GOGC=800` | 2.8, 2.6 ms | 16, 22 ms | 1,360 MiB |
| `GOMAXPROCS=10`, load generator included | 3.7, 3.0 ms | 84, 80 ms | 520 MiB |

- Most slow periods coincide with a collection. Each node runs 3.7 a second, of about 20 ms, and marks on every idle
  thread, on a machine where the four processes already use 22 of 32 cores.
- The end of each compaction made about 12 syncs take 8 to 18 ms: Pebble unlinks the old tables on a file system with
  `discard`. With 200 groups that was the whole tail.
- A few periods of 50 to 100 ms match no event.
- Huge pages for the whole heap (`madvise` on every large mapping) did not change the peak: 533,000 against 529,000/s.

At peak load with 20,000 groups, Pebble's only flush goroutine is 87% busy: 170 ms per 32 MiB memtable, or about 620,000
writes/s. Once it falls behind, it takes three memtables at once and writes stall until it ends. Those stalls lasted up to
1.4 s, because a flush counted as late only while the WAL advanced.

Two changes followed. A flush of several memtables, or during a stall, always bypasses the scheduler. An obsolete table is
truncated in steps of 2 MiB, with a pause of three times each step's duration. They were timed together, in windows of 6 to
10 s, although no write stall occurs at 150,000/s, so that gain is the second one's:

| | Before | After |
|---|---|---|
| 200 groups, 150,000/s, p99 | 14.0, 9.4, 11.0 ms | 6.9, 6.6, 6.4 ms |
| The same, p99.9 | 28, 22, 30 ms | 9.4, 8.7, 8.7 ms |
| 20,000 groups, 150,000/s, p99 | 46, 32, 49 ms | 31, 29, 22 ms |
| 20,000 groups, peak | 431,000, 585,000, 607,000/s | 565,000, 603,000, 619,000/s |
| Its p99 | 746, 246, 266 ms | 281, 252, 248 ms |
| 200 groups, peak | 940,000, 961,000, 962,000/s | 928,000, 962,000, 1,054,000/s (no gain) |

Two more were timed together and reverted: "Do not compress flushes", and "Change the memory limit only in steps", which
spares two stops of the world a second. With 20,000 groups:

| | Without | With |
|---|---|---|
| 65,536 in flight | 466,000, 662,000, 648,000/s | 536,000, 600,000, 618,000/s |
| 131,072 in flight | 549,000, 678,000, 723,000/s | 626,000, 701,000, 736,000/s |
| 150,000/s, p99 | 79, 26, 25 ms | 54, 53, 61 ms |

The host withheld CPU time in the first pair. So a cheaper flush alone does not raise the peak, and the estimate of 620,000
writes/s for the flush was too low: larger entries flush faster.

## Idle nodes

With 20,000 replicas a node used 9.2 to 9.9% of a core, shortly after their creation. Summing replicas for each status
report and listing retention candidates are now running totals, and the sweep sends its heartbeats once a second instead
of in every tick: 4.7 to 7.2%, and 8.6% on the meta leader. [density.md](density.md) continues from there.
