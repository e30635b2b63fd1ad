# `verify` failed for a decommissioned node that had just stopped

- **Found by** an independent model tester of the operator's tools.
- **Showed:** the manual's steps for removing a node ended with "cannot be checked: connection refused", and the verdict stayed CRITICAL until another `verify`.
- **Cause:** `verify` also asks live former nodes for leftovers, and a stopped node counts as live for about 4 s.
- **Fix:** a decommissioned or lost store that does not answer is no error, as if it were not live. A group that still has a member there fails as before.
- **Test:** `TestVerifyPassesRightAfterADecommissionedNodeStops`.
