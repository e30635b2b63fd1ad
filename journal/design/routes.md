# Routes without the meta leader

## Problem

Every `ResolveGroups` went to the meta leader, and was answered under the controller's lock. 300 clients that opened 20,000 groups each
waited 33 s, and at 1,000,000 groups one client took the meta group down. The target is 3,000 clients that open 1,000 groups each in 10 s.
A database also needs to follow the routes of its groups, and could only poll `ListGroups`.

## What a node holds

Estimates for 300 nodes and 1,000,000 groups. An entry is about 230 bytes in memory and 70 on the wire. A node has 10,000 replicas, or 25 MiB.

| Option | Memory per node | A meta failover sends | A zone reboot (670,000 leader changes) sends | Verdict |
|---|---|---|---|---|
| A full table on each node | 230 MiB | 21 GB, since leaders and terms are not in the meta log | 14 GB | Grows with nodes times groups |
| The meta followers answer from their catalogs | 0 | 0 | 0 | They know no leaders, so each first write is redirected, and a watch has nothing to send |
| A cache with leases | Bounded | 0 | 0 | A deletion would wait for every lease, also that of a dead node |
| A cache that each batch of lookups validates | 5 MiB | 0 | At most 10,000 names per fetch, and only to nodes that look names up | Chosen |

Only the last was built. A node sends one `FetchRoutes` at a time, for all lookups that have arrived. It names its cursor and the names that it lacks.
The leader confirms its term, and returns those entries and the names that changed after the cursor. This is Raft's read index applied to a cache.
A lookup is answered only from a fetch that began after it, so nothing new can go wrong: "not found" after a creation, a deleted and re-created name and a
recovered meta group all get the answer that the leader itself would give. Missing names are not cached. A new leader has another table ID, which empties the caches.

The cache is never used without a leader, although it would raise availability. It can be hours old on a node without lookups, and
the meta followers, which answer then, are not.

**Wrong guess: that the cache is what matters.** It holds 22,000 routes, because the budget's shares left only a 384th. That covers the brief's 20,000 groups and hits
almost nothing at a million. But a miss now costs the leader one map lookup and the encoding of a shared entry, outside the controller's lock. Batching and admission are the gain.

Admission has two FIFO semaphores on each node, for lookups of up to 16 names and for larger ones, so a forwarded write never waits behind a client's start.
They queue instead of refusing: 3,000 refused clients would resend 10 KiB each every 100 ms. On the leader, large fetches take turns, and so do the
listings and statuses that need the controller's lock.

## Watches

The table keeps each name's last change in order of version, and the last 65,536 removals. So "all changes after version 0" is the listing, and there is no
snapshot protocol. A group that leaves a store also leaves a removal, which only a watcher of that store receives. A cursor from before the forgotten removals is reset.

| Option | Verdict |
|---|---|
| A stream or long poll from the leader for each watcher | Each call is charged to the leader's pool for peers, so watchers could lock out the reports |
| A copy of each selection on the node | Unbounded memory for the empty prefix |
| The node adds each watcher's cursor to its one fetch, every 200 ms | Chosen. Equal cursors share a page, and a slow watcher holds one page and nothing else |

Versions belong to one leader, because leaders, terms and epochs come from reports. Putting them into the meta log would make a version survive a failover,
for one catalog write per election. A failover resets the watchers instead, once the first reports are in, so that no term goes back to 0.
A listing scans the whole table for any selection, 20,000 changes per page. An index by prefix or store was not built.

## The client

Opening is mostly the client's own work: 13 us and 1.5 KiB per handle, against 2.5 us on the nodes. The two channels and the closure that most handles never use are now
created on demand. Handles stay cached for the client's life. Weak references were considered, but a program that opens a group for each request would then lose
its producer ID and its route for an outage of the meta group.

## Results

One quiet 32-core machine, with all clients in one process, and the two commits in turns. Each client opens 1,000 groups, except the 300, which open all. Another client appends 2,000 records/s.

| | d1cbda5b | 0479a549 |
|---|---|---|
| 3,000 clients, 20,000 groups, 6 nodes | 8.0, 8.5, 8.9 s | 3.7, 3.5, 3.5 s |
| CPU-seconds of the busiest node | 18, 19, 20 | 7, 6, 6 |
| The appends' p99 in the worst second | 70, 66, 97 ms | 55, 44, 50 ms |
| 300 clients, 20,000 groups (one run) | 14.8 s | 5.0 s |
| 3,000 clients, 1,000,000 groups, 12 nodes | Not run | 6.8, 8.9, 7.8 s |
| The appends' p99 in the worst second | | 243, 717, 393 ms |

The later commit also has the own Raft core and other changes. The latency bound is missed. The clients use 44 to 53 CPU-seconds of the same machine, and the million groups were
measured 13 s after a restart, with a p99 of 29 to 106 ms before the first client; the causes were not separated. In one such run, 6 of the 3,000 clients got routes that were marked as stale, as after a fetch that takes over 750 ms.
