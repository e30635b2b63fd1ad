# A decommissioning that barely fitted stopped before its end

- **Found by** an independent model tester of the space check for repairs.
- **Showed:** groups of 30, 30, 40 and 40 MiB were to move to two nodes with room for 77 MiB each. Both small groups took one node, and `node decommission --wait` never returned.
- **Cause:** the admission check packed the largest groups first, onto the emptiest node. The repair went in the order of creation, and by copyset.
- **Fix:** the repair moves the largest groups first. If the allocator's choices still leave one without room, the check's own assignment replaces them, so the check now prefers the
  nodes that keep the zone spread. Also, a finished copy can count twice until the next report, which made waiting groups give up their room. They now wait for that report.
- **Cost:** the check's assignment ignores the copyset limits.
- **Tests:** `TestAcceptedDecommissioningOfLargeGroupsEnds` and `internal/placement/control/decommission_test.go`.
- **Open:** the check knows only the sizes of the logs. Small records take more of a disk, and raise the node's reserve. A margin would only move that limit, and refuse decommissionings
  that fit. `TestAcceptedDecommissioningEndsAlthoughItRaisesTheReserve` is expected to fail.
