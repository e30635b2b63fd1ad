# One overview for the operator

## Problem

The page, `status` and the metrics each had their own sources. The page mixed the meta leader's status with the addressed
node's replicas and latency, the metrics used counts from the report's response, and `status` only retried without a meta
leader. With three of five nodes dead, nothing counted or named the unavailable groups. A dead node kept its last figures,
and a refused write was a fast sample of the latency histogram.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Add the figures to the report that each node sends every second | Every node would visit its replicas all the time, also when nobody looks, and an outage needs a second path anyway. |
| The addressed node asks all nodes | 300 scraped nodes make 90,000 calls per scrape interval. |
| A flag in `GetClusterStatusRequest` | An e5d310c node forwards unknown fields both ways and redacts only those that it knows, so a reader of one prefix would get other groups' names. Hence a new method. |
| One collector asks for bounded parts, on demand | Chosen. Any node can collect, so the choice of the collector only affects the cost. |

Health stays the controller's, which knows when a report is merely late. Without a meta leader, `health.Judge` gets the
nodes' leaders and leaderless replicas instead, and the collector's catalog supplies the groups that have no survivor.
That listing is the only part that grows with the groups; it runs at most once a second, on one node.

A cursor's lag in records is free. Bytes and age need a search in the log, whose result holds until the cursor moves. The
cursors that matter are stuck, and cost one search. Moving ones share 100 ms per survey, the least recently measured first.
That budget once cancelled a lookup that waited for a busy store, so the age stayed 0. A started lookup now has 500 ms, and while lookups fail,
the age is at least the time since a survey first saw the unread record.
One that waits keeps its last measured age: its last measured time would age it and raise a false alert, and 0 would make
a slow consumer's alert flap.

## Measurements

20,000 groups of 3 replicas on 5 local nodes, at a load average of 30 to 45. Three calls of `status --json`, 2.1 s apart.
CPU is that of all nodes minus an idle period's, so it is rough. 300 nodes were only modelled: a unit test merges their
parts into less than 4 KiB.

| Cluster | Time of the call, ms | CPU per overview, ms | JSON |
|---|---|---|---|
| No cursors | 54, 89, 89 | 80 | 6 KB |
| 20,000 stuck cursors, from their first survey on | 199, 208, 165 | 230 | 11 KB |
| The same with 3 nodes dead and 16,000 groups unavailable | 683, 670, 696 | 650 | 14 KB |

With 41 groups, `status` took 3.5 s directly after the meta leader was paused, and named only that node. Directly after
three nodes were killed it took 5.6 s, and 0.6 s later on; with three paused, 11 s and 0.9 s.

## Wrong guesses

- Only leaders reported cursors at first, so an outage showed "no cursors". Now the first live member of a leaderless group does.
- Catch-up bytes from the mean entry size gave 213 MiB for a true 320 MiB, because empty entries dilute side files.
  Side files are now counted apart.
- A follower's entry in the largest groups hid the leader's, which alone has rates.
