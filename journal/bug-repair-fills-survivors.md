# The repair of one node filled all others

- **Found by** an independent model tester of the core.
- **Showed:** four nodes at 70%. After one died or was decommissioned, the other three reached `imports-refused` or `exhausted`, and all 24 groups refused writes.
- **Cause:** the allocator knows no sizes, and only balancing and manual moves checked for room. Resizes and the check before a decommissioning had the same gap.
- **Fix:** a store is chosen, and each copy starts, only while 5 free units remain after the pending copies; imports stop at 4. A resize or decommissioning that does not fit is refused.
  The limit of 80% for balancing was not used, because it would leave groups under-replicated beside terabytes of free space.
  The meta group, a recovered group and the replacement of a disk at its address ignore the limit, as before.
- **Cost:** without room, groups stay under-replicated until space or a node is added.
- **Tests:** `internal/placement/control/repair_space_test.go`.
