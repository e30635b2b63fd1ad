# Backups, verification and creation with a million groups

Wall times are from a dedicated 32-core machine with 12 nodes. Its host withheld 561 vCPU-seconds in the 311 s of the client and backup runs, so those are pessimistic.

## Backups

A small group cost a directory, a file and two syncs: 20,000 groups were 40,006 inodes and 160 MiB.

| Option | Verdict |
|---|---|
| One `syncfs` instead of a sync per file | Keeps two million inodes, and is not portable to network file systems |
| Small files inside the generation file | No sharing between generations, and every command would hold all of them |
| Packs of the files below 64 KiB, located by each copy | Chosen: 9 inodes and 10 MiB. Digests, and so restore IDs, are unchanged |

Pruning removes only whole packs, so a run leaves a pack of which less than half is used. Rewriting every pack with an unused byte would make most runs full ones.
The price is that deleted records can stay in a pack. A damaged file is repaired in place, which keeps the rule that a run also repairs the earlier generations.
A small group is mostly round trips, so 256 are saved and 1,024 restored at a time, and still 32 large ones.

| One run each | 10,000 groups | 100,000 | 1,000,000 |
|---|---|---|---|
| Before | 7.7 s | | |
| Packs and more active groups (not timed separately) | 1.3 s, 160 MiB | 8.3 s, 397 MiB | 67 s, 2,556 MiB; 93 files, 529 MiB |
| Restore, stopped early | | 79,809 groups in 25 s | 164,330 in 50 s, 3.1 GiB |

`generation verify` of the million took 7 s, and `prune` 3 s and 1.2 GiB. A restore makes about 12 requests per group, and a node's profile is flat. Batching them is the next step.

Job settings are restored only into another cluster without groups. A rerun would otherwise stop a job that was resumed since. A mistake: the reader of a prefix may not list
jobs, and the first version then saved no settings at all. Placement is part of a group's status, and was already saved. Hosts, maintenance and pins describe the old nodes.

## Verification

The sequential pass read every segment, and the recounts read them again once evicted. But the log sorts kept entries by group, and the recounts go in that order. So the pass
now only evicts sorted segments and those with large entries. With 2.5 GiB of segments, evicted every 0.5 s, the nodes read 5,566 and 5,644 MiB before, and 3,184 and 3,205 MiB after.
The time for empty groups is Pebble lookups for each replica, and was not improved.

## Creation beside the main job

| Names per chunk, alternately | Time for 50,000 | MiB/s@p99 over 8 s |
|---|---|---|
| 1,000 | 3.5, 3.6, 3.5 s | 842@29, 738@30, 724@59 |
| 200 (chosen, for the bound) | 8.9, 8.9, 10.4 s | 770@23, 673@24, 577@25 |

Goodput is lower with 200, where the creation lasts for the whole window. Creating 1,000,000 groups took 72 s with 1,000, and was not timed with 200.

## 3,000 clients that start at once

| 1,000,000 groups | Time | The worst second's p99 of 2,000 appends/s |
|---|---|---|
| Clients on all cores | 21 s | 271 ms |
| Clients on 12 cores of their own | 10.3, 6.2, 13.3 s | 486, 144, 315 ms |
| The same; nodes accept 1,000 connections/s, and build one large answer at a time | 12.3, 9.3, 9.2 s | 591, 104, 302 ms |

**Wrong guesses: that the clients' use of the cores explains it, and that pacing would end it.** Neither changed the result, so the pacing was not kept. The nodes collected 2 to 12 times in
each run, and in a smaller run the worst seconds were those of collections, with assists of up to 1.1 s. That is the next suspect, but it is not shown, and the host was starved.
The report's scan was most of a node's other garbage: with 100,000 replicas and 200 appends/s, a node allocated 794 MiB in 20 s, and 126 MiB once it reused the summaries. These runs include that.

A client now keeps the last 16,384 to 32,768 handles that it opened, and older ones by weak references. Weak references alone would cost a program that opens a group for each request its producer ID.

## Watchers

Compared with a listing each second through kills and a restart, a watcher of 20,000 groups differed by up to 111 while leaders moved, and by none a second later. One difference lasted: for 4,142
groups without a majority it kept the dead leader, which listings omit. A change of a store's liveness now repeats the routes that it leads.

## Size

The balancer and the three callers of `health.Judge` were read for removable lines. The callers share the verdict and differ in their evidence, and each balancing rule has its own
hysteresis. A search for repeated blocks of four lines found almost only imports. Nothing was removed.

## The whole table again

Commit 3299f106 on a quiet machine; [the figures](../../docs/performance.md#many-groups) are those of 0479a549 within their spread. New are the appends' p99 of each second, beside the nodes' counts of collections:

| Run | 3 s before the clients, ms | Worst second with them | 25 s after the cluster was healthy | Collections meanwhile on the three nodes that the clients name |
|---|---|---|---|---|
| 1 | 21-36 | 90 | 6-10 | 1 |
| 2 | 33-61 | 326 | 7-27 | 4 |
| 3 | 44-52 | 315 | 8-22 | 2 |
| 4, with two watchers | 49-92 | 285 | 7-16 | 4 |

**The measurement has two loads in it.** The p99 is outside the bound before any client starts, and inside it a few seconds after the last. In that time the nodes use 5 to 8 cores and write 30 to 80 MiB/s, and a watcher
receives thousands of changes, so the balancer is probably still moving the leaderships that the restart left uneven. The seconds above 100 ms come only in the runs in which those three nodes collected more than once.
They have 4 cores and 3.5 GiB each. In a profile of the meta leader, the collector had 22% of the CPU time, the route cache 13%, and encoding 8%; no function stands out. With 100,000 groups, a client costs all nodes together 10 ms of CPU time.
I did not time the start on a settled cluster of this size, and changed nothing.

A restore of 20,000 one-record groups cost three nodes 41 CPU-seconds and the command 23, or 3.2 ms per group. Each group is a lookup, a creation of its own, a status, three commands and an append, one after
the other. Only requests that carry many groups would remove that, and the wire format has none for commands.

`verify` of a store that had just been written read 3.3, 1.6 and 0.93 times its size in three consecutive runs. The nodes wrote 1,608, 716 and 15 MiB meanwhile, so the first two include segment rewrites.

## Review of watchers, chunks and the scan

Read, and tried on 5 nodes with up to 55,000 groups. No wrong answer was found.

| Trial | Result |
|---|---|
| The meta leader is killed during a creation of 15,000 groups, three times | Each finishes in 4 to 5 s, with exactly those groups. `verify` passes. |
| One watcher runs through all trials, and one is stopped through those three failovers | Both equal the listing once balancing has ended, and differ by up to 5,600 routes while it runs |
| SIGTERM of a node whose watcher does not read | It stops in 0.3 s |
| 1,000,000 groups, with a second, stopped watcher | Current after 8.9 s, and 17.5 s after a kill of the meta leader |
| All disks reach zero free bytes during a creation of 10,000 groups | The command times out with "no answer from node", which does not name the cause. A single creation or deletion takes about 2 s. A rerun with space completes it. |

`verify`, `recover` and the waits had suspended their timeout, so they retried without end after their only node died. A status call every 3 s now counts as progress. A timeout for each attempt was no option,
because one call can take hours. A damaged pack stays a known issue: a run would have to fetch the former ranges of every kept generation, which the cluster may have truncated.
