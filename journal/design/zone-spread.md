# Zone spread through drains and failures

## Problem

With zones of 3, 3 and 2 nodes, draining or killing a node of the small zone moved replicas out of it (F4). The allocator
computed one limit of replicas per zone from the available stores, with a cap of twice the mean load. With 3, 3 and 1
available the cap failed (20 of 21), the limit became 2, and count balancing was free to use it.

Reading found more of the kind:

- Shrinking a group dropped a draining or full member first, even its only one in a zone.
- Repair took any available store instead of waiting for a restarting one, or using a draining one, in the same zone.
- A new controller never learned the zone of a store that was already decommissioning or lost.
- A move of several replicas removed surplus voters in member order, which could empty a zone between steps.

## Options

| Option | Result |
|---|---|
| Compute the limit from all stores in service | Not enough: after a decommission 3, 3 and 1 is the real size. And with a dead zone no copyset meets the limit, so repair would create new ones without bound. |
| Drop the load cap | The first node of a new third zone would get a replica of every group, and every node as a peer. |
| A rule on each move, beside the limit | Chosen. No choice may raise the number of pairs of replicas that share a zone. Up to five replicas, that number orders spreads by both zone count and largest zone. |

There are now two limits: one for the stores that are usable, which guides choices, and one for the stores in service,
which defines a violation. A dead zone therefore allows repair, is reported, and is refilled by `Diversify`.

The cap is 4 times the mean where it buys the survival of a zone. At 2, a 3-3-1 cluster whose single node died and returned
was never spread again. Beyond 4 (10-10-1) the cap holds, and the groups are reported.

A draining store takes a new replica when that is the only way to spread the group. Waiting would leave the group
under-replicated for as long as the operator leaves the node drained.

## Not solved

A move adds a voter before it removes one, so for a moment one zone holds 2 of 4. Joint consensus would close that.

## Tests

`control.TestNoReplicaLeavesTheSmallZone` (5 of 5 cases fail on 99022a9), `control.TestZoneSpreadSurvivesRandomOperations`
(14 of 16 seeds fail there; 1,500 seeds pass now), `control.TestDeadZoneIsReportedAndRefilled`,
`sidelog.TestZoneOutageIsRepairedReportedAndUndone`, and the `drain` fault of `chaos`.
