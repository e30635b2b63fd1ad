# The repair of one node filled all others

- **Found by** an independent model tester of the core.
- **Showed:** four nodes at 70%. After one died or was decommissioned, the other three reached `imports-refused` or `exhausted`, and all 24 groups refused writes.
- **Cause:** the allocator knows no sizes, and only balancing and manual moves checked for room. Resizes and the check before a decommissioning had the same gap.
- **Fix:** a store is chosen, and each copy starts, only while 5 free units remain after the pending copies; imports stop at 4. A resize or decommissioning that does not fit is refused.
  The limit of 80% for balancing was not used, because it would leave groups under-replicated beside terabytes of free space.
  The meta group, a recovered group and the replacement of a disk at its address ignore the limit, as before.
- **Cost:** without room, groups stay under-replicated until space or a node is added.
- **Tests:** `internal/placement/control/repair_space_test.go`.

An independent model tester of this fix found four more cases:

| Case | Cause | Fix |
|---|---|---|
| An equal replacement stayed empty (a regression) | Clients fill a node to 4 units, and the repair stopped at 5 | A node that joined after the failure may use the fifth |
| A copy that had outgrown its target never started (a regression) | Nothing chose another target | It is replaced |
| Nodes on a shared file system still filled | The controller derived the unit from the node's own part | Nodes report their reserve |
| A second copy overfilled a node | A finished copy counted neither as pending nor as used until the next report | It counts until then |

The same tester found that [an accepted decommissioning could stop](decommissioning-stops-early.md). Inodes are not counted.
