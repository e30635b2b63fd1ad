# Two states left a group with too few healthy voters for good

**Found by** reading this journal, which had left both open. The controller's simulation reproduced them.

- **A halted replica was never replaced.** It now is after `--dead-after`, if its group has a leader, which has applied the entry.
- **A learner stayed on a node that refused its payloads,** if no other node kept the zone spread. The allocator waited for that node, as it
  does for a degraded one. If the group lacks a live voter, such nodes now count as full, and the replica goes to another zone.

**Cost.** The second case trades a zone violation, which the status shows, for the missing voter.

**Not changed.** One goroutine repairs the entries of all groups, in batches of 256. Stalled sources delay it by their timeouts, and stop nothing.

**Tests.** `TestReplicaThatStaysHaltedIsReplaced` and `TestRepairLeavesAZoneWhoseLastNodeCannotHoldTheReplica`.
