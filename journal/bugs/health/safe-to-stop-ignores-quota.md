# `safe-to-stop` counted a voter over its quota as healthy

- **Found by** an independent model tester of the placement fixes.
- **Showed:** one node's side writes got ENOSPC despite free space. `safe-to-stop` passed for another, and after its stop 20 of 20 imports got 507.
- **Cause:** only the pings said that such a store refuses imports. Its status, which the verdicts use, said `ok`.
- **Fix:** the status has the same level.
- **Test:** `TestQuotaOnAllNodesLeavesGroupAvailable`.
