# The controller at a million groups

## Problem

With 12 nodes and 20,000, 200,000, 400,000 and 600,000 groups, a meta failover took 2.6, 3.4, 22 and 79 s, and a restart of all
nodes 2, 11, 48 and over 160 s. At 1,000,000, one client's `OpenGroups` took the meta leader down for 3 minutes.

The controller alone, 400,000 groups on 12 stores, one run each on an overloaded machine:

| Under the meta leader's lock | Before | After |
|---|---|---|
| A sweep, while the first reports are awaited (every second) | 1,280 ms | under 0.1 ms |
| Counting health in that state (every second, and for each status) | 1,530 ms | under 0.1 ms, and 45-135 ms to name the first 20 groups |
| A sweep of a healthy cluster | 120 ms | under 0.1 ms |
| The status of a healthy cluster | 900 ms | 0.1 ms |
| All first reports (1,200,000 replicas) | 5.2 s | 3.7-4.2 s |

A new controller knows no replica, so every group was unsettled and unknown, and the work of each second took longer than a
second. A page of a report then waited for more than its 3 s, the node began a new session at its first page, and the state never ended.
Probes waited for the same lock, so the nodes also concluded that there was no leader.

## Cohorts

| Option | Verdict |
|---|---|
| Sweep a slice of the groups per round | Still a second of CPU per sweep, and tallies and counts that mix different times |
| Per-store lists, revisited when the store changes | A store's liveness touches a quarter of all groups, 12 times in a takeover. Health also depends on time, space and zone limits, and each would need a trigger |
| Judge one group for all that look alike | Chosen |

A cohort holds the groups with equal stores, leader, problems and missing replicas. There are a few per copyset. Nothing about a *store*
is cached, so no change of a store needs a trigger, and the rules for health and repair are the former functions, called on one member.
The only duty is to detach a group before changing it. A group with anything unusual (a move, damage, a deadline) stays an individual and is
visited as before. A seeded test compares the cohorts with a recomputation from every group. Its first version missed three of the omitted
`detach` calls that were tried, because simulated actions complete at once; it now compares while they are in flight.

Balancing takes the cohorts in turns. Taking one after the other would spend a receiver's whole quota on one donor.

## Reports

After a timeout the node sends the unconfirmed replicas again under the *next* sequence number, and the leader accepts the gap.
Repeating the number was the first idea, but a delayed original could then overwrite its retry. No field is new: a leader of a8ff57eb
ends the session at a gap, as it always did. The rest of an interrupted report may be old, so it never makes a node live; a fresh scan does.

Liveness needed no clock of its own. A report that waits for the lock is applied before the next plan, even if its sender has timed out,
and probes have a separate lock. The remaining cause was on the node: while it sent 50,000 snapshots, listing its 100,000 replicas took 6.6 s, and it
counted as down again and again. It now sends an empty page each second of a listing, at most one per 10,000 replicas, so that hung workers still end its liveness.

The first reports of 3,000,000 replicas take about 2 us each, mostly cache misses, so no tuning brings them under 5 s. But a creation needs only
stores that answer, so it uses those whose first report has begun. Everything that concludes from a replica's absence still waits for the last page.
What remains of a failover is the election and building the controller: 1.9 s for 400,000 groups, 1.4-1.7 s in ID order, and 0.6-1.4 s with the
three indexes filled concurrently (two runs each, same machine).

## Rebuilding a node

Groups that move are individuals, and a sweep of the 95,000 of a wiped node took about 0.6 s. One run each, 400,000 groups:

| | Replicas rebuilt per second | Creating a group meanwhile |
|---|---|---|
| A slow plan is followed by an equal pause (wrong: every round then included a sweep) | 290 | 3.4 s |
| It postpones only the sweeps, and groups wait for a copy slot in their store's queue, instead of retrying every 100 ms | 800-1,150 | 0.1 s |

## Lookups

A client sent all its requests of 10,000 names at once. They timed out together after 750 ms, each then went to every meta replica, and the
stale answers made the client ask every other node. Now a client sends them in sequence, a node forwards one large lookup at a time and starts the
timeout only then, and a meta replica answers one at a time, releasing the lock every 500 names.

## Memory

A group takes 0.63 KiB on a meta follower and 1.35 KiB on the leader, and a replica 4.9 KiB (heap profiles at 400,000 groups). The default budget counts four groups as a replica.

## Results

12 nodes on one 32-core machine. The five meta voters have 4,400 MiB and 4 cores, the others 2,400 MiB and 2.

| | Before, 400,000 groups (an earlier run) | 400,000, busy machine | 1,000,000, quiet machine |
|---|---|---|---|
| Restart of all nodes, until healthy | 48 s | 13, 15, 19, 21 s | **Not within 50 s, in 3 of 3 runs** |
| Meta failover | 22 s | 3.3, 3.5 s | Not reached |
| `status` | | 0.2, 0.3 s | Not reached |
| One client opens all groups | | 4.6, 5.1 s | Not reached |

Creating the 1,000,000 groups took 97 s. After the restart the first status came after 32 to 44 s, and no node was live by the end.
The nodes used 24 to 27 cores throughout, and all were near or above their memory budgets. The guess is that the collector and the elections
of 250,000 replicas per node starve the reports. No profile was taken, and it is not known whether the cluster recovers later. 600,000 was not measured.

## The restart at a million groups

A run on a machine with a load of 75 to 100 did not recover in 10 minutes, and used 12,800 CPU-seconds. Nodes could not reach *themselves*: a probe asks the meta
replica's worker, which also ran 60,000 to 125,000 elections, and times out after 1 s. So meta leaders lost their terms, and nodes took their link for cut and handed
over 80,000 leaderships each, which kept the workers busy. The collector was the guess above. It took a fifth of the time at first, and 45% later.

| CPU-seconds of 12 nodes in the first 25 s | With etcd's Raft | With the own core | Change |
|---|---|---|---|
| Elections and the other work of the workers | 189 | 139 | The meta group has a worker of its own |
| The readiness check, which visited all pending replicas in each tick | 36 | 32 | It waits a tick for each 10,000 of them |
| The trimmer, which decoded every replica's state each 4 s | 24 | 28 | It skips the states without skipped bytes |
| Reading the last entries, on one core | 31 | 31 | On up to 8 |
| Reading the catalog, on 5 voters | Not separated | 36 | Decoded beside its application; no reflection on scalars; hashed keys in the change table |

The own Raft core alone ended the livelock: 38 and 39 s on the same busy machine. With the first changes, single runs took 42 and 50 s at loads of 55 and 90, so that machine
could not show what each gains. What remains is serial: the start, the catalog, building the controller, and 3,000,000 reported replicas under one lock. The route table
had doubled that last part, with five map lookups for each reported leader, and now makes one. The leader's live heap is 2.7 GiB, of which the controller's groups are 0.63 and the routes 0.26.

On a quiet machine, with all changes (commit 0479a549), three restarts took 24, 27 and 24 s, of which 16 to 18 s passed before a meta leader served. Failovers took 3.2, 4.6 and 4.8 s.
`status` took 0.3 to 0.4 s, `group list` 4.3 to 5.4 s, and `verify` 53 s, in which it read 2.8 GiB. The changes were not timed one by one.

## Whole-cluster commands

| Command | Cause | Change | Result |
|---|---|---|---|
| `verify` | Each entry was a direct read of whole blocks, the tables were read again a fifth of the time, and the leader held all summaries | The scrub's sequential pass reads each store once, and recounts then use the page cache, except in groups with an invalid frame. 20 batches of group IDs. | 200,000 one-record groups: 862 MiB read of 893 MiB of segments and tables, in 8.7 s. It was 66 GiB and 112 s. |
| `group list` | The command built a map and table cells for each group; the leader sorted all names after any creation | Direct formatting; new names are merged in; pages come from the route table | 300,000 groups: 1.0 CPU-seconds in the command, from 5.8 |
| `backup` | A directory, two syncs and three requests per group | None. It needs a format with shared files. | Linear: 1,000 groups in 0.5 s, 10,000 in 4.5 s, with about 4 KiB of memory each |

A recount that streams the segments would read each byte once even if the store exceeds the page cache, but needs a second implementation of every check.
The pass is used only if over 256 groups, and over half of all, are selected. It starts the repair of what it finds, which can precede the recount that would report it.

## Not done

- A rebuild's sweeps visit all groups of the node, in a quarter of the leader's time. Cohorts of waiting groups would end that.
- A node lists all its replicas to find the changed ones, and a lost store's directory makes each of its node's reports visit all groups.
- `status` visits every replica of every node, and `node safe-to-stop` lists those of all the node's peers.
- A report carries each replica's descriptor, whose decoding is half of a new leader's allocations.
