# Slow corners

## Problem

The main job is measured all the time, and nothing else was. `internal/costs` now times every operation at two scales,
ten times apart. The figures are in [operation-costs.md](operation-costs.md).

The expectation was to find quadratic costs. The first run found none. What it found were constants: loops that paid one
round trip or one sync per item.

## Fixes

Milliseconds on one idle 32-core VM, median and range of 3 alternating runs of f719dd1 and 7af1bd3. The second commit also
has unrelated changes to the write path.

| Operation | Before | After | Cause |
|---|---|---|---|
| `import` of 1,000 files of 1 KiB | 1,513 (1,474-1,701) | 193 (177-200) | One commit per round trip |
| Its rerun | 809 (776-921) | 104 (96-104) | Each duplicate waited for the previous file's admission |
| `read --output-dir`, 1,000 side files | 3,162 (2,936-3,382) | 572 (552-645) | Serial download and sync |
| The same, 1,000 inline records | 1,527 (1,436-1,632) | 724 (630-742) | Serial sync |
| `backup`, 1,000 side files | 2,790 (2,409-2,865) | 960 (700-1,087) | Serial download and sync |
| `restore`, 1,000 side files | 6,090 (5,694-6,107) | 2,671 (2,544-2,802) | Serial staging. |
| `read --follow`, 100,000 records | 339 (330-347) | 135 (135-147) | One `write` per record |
| `append --lines`, 100,000 lines | 367 (365-369) | 305 (287-305) | The same |
| Subscription over 4 MB batches, 100,000 records | 133 (120-141) | 74 (70-79) | Each 256 KiB page copied the whole entry |
| 20,000 keyed appends to one group | 1,258 (1,187-1,369) | 795 (754-800) | A window of 32, now 64 |

Allocating a page's records in slabs did not change a paged read of 100,000 records beyond the noise (103 against 91 ms).

## Tailing: the position hint did nothing

Tailing 32 hot groups took 8-9% of a node's CPU, most of it in the Pebble seeks of `FindOffset`. The obvious fix was to let
the subscription remember its position. That removed the search and left the profile as it was (8.4% before, 9.4% after, one
run each). The cost is the *first* seek, which misses the CPU cache at each level of a 32 MiB skiplist. The search's later
seeks, and the scan after it, had been following a warm path.

The hint was removed again. Each worker now keeps the entries that its watched groups applied since the last tick, up to
2 MiB, and a view exposes them: 3.7% in one run, with no seek. Handing entries to the watcher was rejected, because a
stalled consumer would pin a network frame for each of its groups.

## Small files keep their order without waiting

An import must not commit a file after an earlier one has failed. Uploads ensure that by sending each commit after the
previous result. Inline files now go through a pipeline of their own that stops at the first failure. Those already in
flight name their predecessor, so the server refuses them, and no new protocol was needed. Each file still looks up its key
first, in parallel, so that a rerun sends nothing.

## One group's share of the client's buffer

A group without a quorum could fill `MaxBufferedBytes`. A fixed fraction per group fails once that many groups are down,
which two dead nodes cause. A group may now hold as much as is still free of the first three quarters, so *k* stalled groups
leave 1/(*k*+1) of those. Filled one after another they leave only 2^-*k*, so the last quarter admits only groups with nothing
pending. Others are blocked only once the stalled groups' first appends fill that too, at 256 B about 40,000 groups.
A goroutine that appends to a stalled group still blocks, whatever else it would have sent.

## Subscription connections

A subscription opened a stream to every leader. From 4 streams on it now prefers a follower on a connected node: 5 streams
instead of 9 on 9 nodes. It can never use fewer nodes than hold a replica of each group, which is a third of them when the
groups cover the cluster. Only relaying through a few nodes would go lower. That was not built: it sends every record over
the network twice, and makes those nodes the bottleneck.

## 300 processes on one machine

On a machine that gave the cluster about 4 cores, 20,000 groups were not created in 3 minutes. Pings missed their timeouts,
there were 33,000 suspicions, and the meta leader changed 5 times. With 60% steal time, creation took 25 s.

A chunk of 1,000 groups gives each of 300 nodes 11 replicas, so hardly anything shares a sync or a frame. Chunks now have 16
groups per node. On a mostly idle machine creation then took 5-6 s. The old size was not measured there, so the share
of that gain that is due to the chunks is unknown.

An open loop at 50,000 writes/s, 2.5 times what the machine carried, made nearly every write miss its 5 s limit: the generator
falls behind its schedule and never catches up. There was no election, and the checks passed.

## Restore

`restore` took time in proportion to the backup's first offset; [backup-offsets.md](backup-offsets.md) has the fix. Its side
files still commit one at a time, 2.4 ms each. Pipelining those commits needs the server to hold a staged upload until its
predecessor is sequenced. That was not built: the cost is linear, and above about 2 MiB per file the disk is the limit.
