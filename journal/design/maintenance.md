# Maintenance and hosts

## Problem

`safe-to-stop` passed for each node of a zone although together they held majorities. It reserved nothing, so the safe procedure was one machine at a time: 25 hours for 300.
A drained zone that was down for 6 minutes was rebuilt elsewhere. With one node per drive, half of the groups of 5 had two voters on one machine, and `status` said healthy.

## Reservation

A reservation is one field of a store's catalog record, its deadline. The store's state is unchanged, so a drain or a decommissioning outlasts it.

The health check asks the nodes and can take seconds, so it runs without the lock. The step that commits then refuses if another store was reserved meanwhile, or if a
group's present configuration has no majority outside the reserved stores. A move within a zone passes through four voters with two in that zone. So a learner counts
as a voter while its group has an action in flight, and none is promoted beside another reserved voter afterwards.

A review's random simulation found two more ways to lose that majority. `group set --replicas 3` could pass through four voters with both of the reserved zone, and a new group of 5
had three there in a cluster of 3, 1 and 1. Now an unreserved voter stays while the majority needs it, one whose removal may be in flight does not count, and such a creation is refused.

| Option | Why not |
|---|---|
| One reservation at a time | Hosts that share no group can reboot together, and the check needs the union anyway. |
| Reserve, check, and release on failure | Each refused attempt of `--wait` would move all leaderships. |
| An owner for each reservation | A crashed script's successor could not end it. The TTL bounds the harm of a forgotten one. |
| Skip the check when a reservation is extended | Exit code 0 would no longer mean that the nodes may stop. |

## Hosts

The allocator's zone rules now run on two levels. A host's limit is computed within the zone's: with zones of one, one and four hosts, five replicas fit on five
hosts only with three in one zone, and a separate limit would report a violation that no move may fix.

The default is the host part of the advertised address, because an option alone would leave existing clusters exposed. The meta leader derives it, so it needs no
stored field. On loopback all nodes share one host, which constrains nothing. `os.Hostname` differs between the containers of one machine, so it would be no better.

Balancing tries the fullest store of the receiver's host as a donor. Otherwise a new drive stays empty while the fullest store's groups all have a replica on its host.

## Runs

`bench --fault zone-reboots`, `zone-reboot-kill` and `zone-kill` on 9 local nodes, one run each, with a timeout of 5 s. The host was shared, at load averages of 40 to 180 on
32 cores, so the counts hold and the times are only upper bounds. No run had a failed write, import or check.

| Groups, small writes/s, imports | Fault | Longest wait before, and from the fault on | Imports before and after, MiB/s |
|---|---|---|---|
| 1,000, 3,000, paced, tmpfs | Three zones reboot | 18, 67 ms | 35, 32 |
| 20,000, 20,000, paced, tmpfs | Three zones reboot | 496, 557 ms | 92, 100 |
| 20,000, 150,000, unpaced | One zone reboots, which took 33 s | 365, 1,712 ms | 118, 24 |
| 1,000, 3,000, paced, tmpfs | A node dies 1 s before the zone's processes start | 77, 2,654 ms | 28, 24 |
| 20,000, 20,000, paced, tmpfs | The same | 57, 3,031 ms | 105, 97 |
| 20,000, 150,000, unpaced | The same | 2,507, 3,572 ms | 12, 4 |
| 20,000, 20,000, paced, tmpfs | A zone is killed | 50, 500 ms | 104, 101 |

The planned reboots caused no election. The full load saturated the host before the fault, so its targets of 250 ms and 80% of the imports are neither met nor refuted.
In that run the restarted zone's catch-up delayed small writes by over a second for 15 s, and leaderships kept moving meanwhile. Look there first on separate machines.

With reboots of seconds, the last zone leads three quarters of the groups at its turn, because balancing returns leaderships over 30 s.
