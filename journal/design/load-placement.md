# Placement by disk use and load

Issue 12, faults O4 and O10. Commits abe8fb2 and a155062. The thresholds are in the last section.

## Problem

- O4: the allocator counted replicas and knew only "ok" or "full". A node with 200 MiB was "ok" while its headroom was
  above 1 MiB, so it kept and gained leaderships although no payload fitted. An import survives a full follower, not a full leader.
- O10: by reading, not by reproduction. After an outage the hot leaders sit on the survivors. Balancing by count skips
  hot groups. Balancing by load needed 32 MiB/s (16,000 records/s) on one node for 3 minutes, and a new meta leader restarted
  that timer. On 300 nodes, whose mean is 500 records/s, hardly any node but the hottest group's reaches it.
- Sibling: a new replica's totals jump by the group's whole history, which the tracker took for load.

## Disks

| Option | Result |
|---|---|
| Weight replica counts by capacity | Not built. A disk of twice the size would get twice the ingress while all disks are empty, and ingress limits the imports. |
| Balance the reported disk use | Not built. It includes reservations and garbage, and falls only after the removal, so one excess would be moved several times. |
| Raise the space level after a refused payload | Not built. One oversized upload would stop all smaller ones. The refusal is only reported (`large-imports-refused`). |
| Balance assigned bytes over capacity, within a band | Chosen. Counts decide inside the band. |

Simulation, 12 nodes of 100, 200 and 400 GiB, 600 groups growing to 68% of the total: every node ends between 60% and 78%, after
467 moves (2,040 replicas), and a new controller then moves nothing. Without `shareMargin`, which keeps balancing by
count from refilling the small disks, that test fails.

Six processes, one with `--max-disk 200MiB`, 40 concurrent imports of 24 MiB into 40 groups, one run each:

| Build | Failed imports | The small node 10 s later | `verify` |
|---|---|---|---|
| e5d310c | 3 | 20 replicas, 7 leaders, full | 10 lagging replicas |
| abe8fb2 | 0 | It never got a replica | None lagging |
| abe8fb2, limit set after the groups were created | 0 | Only the meta replica, no leader | None lagging |

Wrong guesses:

- That assigned bytes suffice. If two of three voters refuse a payload, the group never grows and never moves. Since a155062
  a node that refuses imports gives up replicas of any size to nodes with four times its free space.
- That the per-sweep quota of leaderships makes a return gradual. A node without replicas got 99 of its 100 leaderships within
  4 s in the simulation, through the handovers of replica moves. It now receives 4 replicas at a time for a minute.

## Hot leaders

The record rate is a second signal, with a time constant of 4 s. Payload bytes keep their minute, because one import says
little about the next. Only a leader measures, since a follower cannot tell catch-up from load, and the controller keeps the
former leader's rate meanwhile. A rate is reported when it changes by an eighth and by 16 records/s, so idle groups cost nothing. Nodes
of e5d310c report no rate. The weight of 3 for a led record is an estimate from message counts, not a measurement.

The hottest group is not moved: it overloads any node, and its transfer delays 15% of all writes. The other leaders leave its node.

| Simulation: Zipf 1.1, 6,000 groups | Records/s led beside the hottest group | Transfers in 15 s | After 5 minutes of 10% noise |
|---|---|---|---|
| 30 nodes | 6,764, then 1,308 | 49 | 64 |
| 300 nodes | 219, then 81 | 89 | 96 |

12 processes, 2,000 groups, 20,000 writes/s, 28 s, one run each, on a machine with a load average above 100:

| Build | Transfers | Busiest node, cores | p99, ms |
|---|---|---|---|
| Before | 0 | 0.63 | 50 |
| After | 19, all in seconds 12 to 14 | 0.52 | 60 |

The three seconds with transfers had a p99 of 51 to 60 ms, and the others 31 to 125 ms. No request failed. The noise exceeds any effect
on latency, so **no latency gain is shown**. An idle second of the controller with 300 nodes and 20,000 groups took 6 and 9 ms before,
and 5, 12 and 19 ms after, on the same loaded machine.

## Machine speed, at first not weighted

On 30 machines, one to three with much CPU steal set the p99, and their ingress caps the goodput. Leaderships do not change a node's
ingress. Only replica moves do, and their copies use the same links. No report carries a capacity: low throughput can also mean
low demand. The next step would be to report steal or commit latency, and to scale `writeLoad` by it.

## Review

Each finding failed a test in the controller's simulation first. The fixes are in ac40480.

| Finding | Fix |
|---|---|
| With 30 groups of 30 records/s, every group was "hot" and no node overloaded. A new node got no replica, a new zone no voter, a restarted node no leadership, and balancing by bytes stopped. | The record rate no longer restricts replica moves. It forbids a transfer only if the receiver would exceed the mean and approach the overload limit. No load delays a move for zone spread. |
| Balancing by count returned the leaderships that balancing by bytes had moved: 120 transfers in 10 minutes, in 6 of 600 random clusters under constant load. | It no longer overloads the receiver: 0 of 600. CI runs 16, of which seed 11 fails without the fix. |
| A move for zone spread ignored the group's size: 90 GiB went to a disk of 80. | Every balancing move needs room. |
| A repair whose learner was on a node that refuses payloads never ended. | It chooses another node. |
| A group of five with two full followers never moved, because each waited for the other to be healthy. | An unhealthy voter may leave beside others that lack space. |
| One unfinished move kept all other empty replicas on a node that refuses payloads. | 16 moves may be unfinished. |
| One node of six with full memory made group creation fail: the allocator starts from the node with the fewest replicas. | The allocator avoids it. |

At `large-imports-refused`, no `space_level` series was 1. A missing gRPC method is now `upgrade_required` for every call (d16b88b).
`chaos --serve-arg=--max-disk=256MiB` passed for 75 s with seeds 1 to 3 before these fixes, and 4 and 11 after.

Left, by reading: a repair ignores the group's size until the receiver refuses a payload. If that node is the only one that keeps the zone spread, the learner stays there.

`TestRecoverMetaOnReplacementNode` once hung in `recover group`. The cause is unknown. It passed 406 runs before 215dbf1, 196 of them with 14 clusters
on two cores, and 60 runs after. The stall that 215dbf1 fixed needs a bulk write, and this test stores 4 bytes, so that is unlikely to be the cause.

## Zone spread before degradation

`chaos --seed 21052 --nodes 5 --duration 100s` at 4467ed6 left one group in two zones for over a minute after `disk-full-all`.
The group was created while zone2's only node was full. That node was marked degraded, retracted the mark with the others, and was
marked again 0.3 s before its space returned, as one of the last two full nodes. The retraction counted as a recurrence, so the mark
lasted 2 minutes. The allocator chose the node, but `CanReceive` applied the rules of balancing by count, and refused it.

6c9371b alone shortens that wait to 40 s, which passes the check. A real recurrence would still hold the violation for up to 32 minutes,
and a slow link or a small disk forever. Ending the mark sooner would return the leaderships too. So a move for zone spread now asks
only whether the receiver can store data, as creation and repair already did. Two siblings: an operator's pin blocked the move for an hour,
and the allocator offered one receiver, so a blocked node hid a usable one in its zone.

In the simulation, 100 violations end within 5 s in each of five cases. Before, 36 remained with a node low on space, and all 100 in the others.
The cost: a node that really is slow gets copies, within the usual copy budget. A restarted node still waits 10 s.
Left, by reading: the receiver is chosen before the group, so a group that is too large for it is not offered to another node of the zone.

Review of d16b88b's record of 56 instead of 50 MiB in `TestImportsSucceedBesideASmallDisk`: as strict. A disk of 64 MiB has room for 48 MiB of imports and 54 of catch-up.
At 50 MiB the node fetched the record and reported `imports-refused` a second later (3 of 3), so the awaited level was transient.
The remaining assertions also passed in those 3 runs.

## Weights by CPU capacity

Commit 580883b.

| Signal | Verdict |
|---|---|
| CPU seconds per record | Not built. Hot groups batch, so their leaders look fast. |
| Ping delay or write latency | Not built. It follows the load, so the hottest group would move for ever. |
| The time of a fixed sort, and the steal time | Chosen. Three sorts of 1,024 integers every 2 s, on busy nodes only. 12 meters on one overloaded machine stayed within 18% of their median. |

Simulation: 30 nodes, 140,000 records/s by Zipf 1.1, three nodes at half the capacity, one of which leads the hottest group.

| Weight of a slow node's load | Records/s that the three lead after 20 s |
|---|---|
| None | 34,082 |
| The slowdown | 7,623 |
| Its square, as in the wait of a queue | 1,471 |

Equal utilization left them 5% of the writes, which is enough to set the p99. Nodes report no change in the rates of cold groups, so the leader
count has the same weight. Noise of 15% and a dip of 3 s move nothing. **No latency gain is measured**, and no machine with real steal time has run this.
Slow links are not weighted: a leadership does not change a node's ingress.

## 300 nodes with dead, slow and full ones

The controller's simulation, with 20,000 groups.

| Finding | Result |
|---|---|
| After 10 nodes died, some survivors had 93 to 107 peers. Two dead members of a copyset were replaced one by one, through a set that no group kept, so each group formed its own. | At most 31 since 40c26b9. |
| A full node kept 33 to 79 of its 227 replicas until `--dead-after`, because another voter was down. Groups of three then have no majority for a payload. | That voter is replaced after 10 s (3e868cf). This needs the full node to hold the whole log. |
| O10: the 10 hottest leaders die and return, and the controller changes. | Not reproduced: 149 records/s beside any of the five hottest groups, from 102. |
| A sweep takes 5 ms of CPU, or 15 with faults, and a status 12 to 18 ms, under the controller's lock. While a node was dead, each of 30 `bench` clients asked every second. | All clients together now ask 5 times a second. |
| The repair of 2,128 groups is followed by about 1,900 moves for the replica counts, because a whole copyset goes to one node. | Left. Smaller parts would need more peers. |
| 10 dead nodes in different zones took the majority from 44 groups. | Inherent in three replicas. |

## Findings of ten minutes on 300 machines

Commit 7f54c18, with three dead, three full and four degraded nodes.

**Leaderships kept moving,** about 7 a second. At the end 52 healthy nodes led 21 to 50 groups, and most others 66 to 82. That ratio is the
weight of a slowdown of 1.35, which bursts of steal time reach: averaged since boot, steal time slowed the median node by 1.09, and many of the 52 by no more than 1.2.
Each such burst moved about 35 leaderships away, and back after 3 minutes. Imports are not the cause, by reading: balancing by bytes waits 3 minutes.
A rise below 1.7 times must now last 2 minutes. In the simulation, a minute at 65% of the capacity moved 58 of a node's 100 leaderships, and now none.
**Not measured on machines.**

**Wrong guess:** that two of 30 clients kept a p99 of 85 to 120 ms because a hot group had no majority without a degraded voter. All their requests were slow:
the first percentile of their writes rose from 3.5 to 9-11 ms, their median import took 4 to 5 s instead of 0.9, and one slowed 20 s before the faults.
That points to their own machines.

The guessed fault did exist: nothing repaired a group with two degraded voters, or with one beside a down one before `--dead-after`. In the simulation of
300 nodes and 6,000 groups, six faulty nodes left 37 such groups. The three hot ones are now repaired within 18 s, and all within 28 s.
Nine processes, 2,000 writes/s, two slow disks, one run each: the p99 of most seconds stayed at 230 to 330 ms for 40 s before the change. After it,
it fell from 380 ms to at most 41, 15 s after the fault. No request failed.

## The resulting thresholds

| A node | From | Until | Effect |
|---|---|---|---|
| Is low on space | Less free than 2 GiB or a tenth of its capacity, and than a quarter of the median node. After a refused import, less than three quarters of the median. | 1.5 times the first limit | Its leaderships leave at once, and its replicas while it refuses imports. It gains nothing that another node can take. |
| Is filling | Its groups take a share of its capacity that is 10 points above the cluster's | 5 points | Its largest replicas move to the emptiest nodes: after 30 s, or at once if it is 60% full or low on space. |
| Is [degraded](../../docs/runbooks/slow-node.md) | | | It gains nothing that another node can take. |
| Has no free [memory](../../docs/operations/install.md#memory) | | | It gains no replica that another node can take. |
| Has hot groups | 120% of the mean records/s for 3 s, and at least 3,000. A led record counts three times. | 110% | Its busiest leaderships move. A group that causes most of the node's load moves only to a node that then has a quarter less. |
| Has slow processors | The median node has 1.35 times its `cpu_capacity` for 2 minutes, or 1.7 times for 5 s, at a mean load of 1,000 records/s or more | 1.2 times, for 3 minutes | Its records and leaderships count the square of that factor, at most 9 times. |
| Writes many bytes | 150% of the mean bytes/s, and at least 32 MiB/s | | One leadership moves every 10 s after 3 minutes, and one replica after 6. |
| Has few replicas or leaders | A tenth fewer than another node | | It gains groups that do not overload it, and replicas only up to its share of the bytes. |

Balancing leaves a group alone for a minute after it has moved its leader, or after two elections in a minute.
`cpu_capacity`, in `status --json`, is the speed of a fixed computation times the number of cores, without steal time.

If a group has a majority for payloads only with a voter that is down, because another is full, that voter is replaced
after 10 s instead of `--dead-after`. If every majority of a group with writes needs a voter that has been down, full or degraded for 10 s,
one of them is replaced: 16 groups a second, the busiest first, unless more than two nodes and 12% of all are in that state.

A node's disk capacity is its own data plus the space that it can still use. Balancing fills no node beyond 80% of that. A node
that has restarted, been degraded or been low on space gains nothing for 10 s, and then regains its leaderships over about 30 s.

Restoring a group's zone spread takes precedence. An active node receives such replicas even while it is degraded or low on
space, provided that it has reported for 10 s, accepts imports, and has the disk space and memory.
