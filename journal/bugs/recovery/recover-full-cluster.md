# The recovery of a full cluster left groups that could not be truncated

- **Found by** an independent model tester of the operator's tools.
- **Symptom:** Three nodes with `--max-disk 256MiB` took 2 MiB records and then 100 kB records until they refused both. Two were wiped. `recover group --all`
  failed in 8 of 8 clusters. In 3 of them every truncation was refused, because each group had fewer than three voters.
- **Cause:** `checkVoterCount` refuses a truncation below three voters, and the third replica needs the space that the truncation would free. A copy stops at a
  larger reserve than the small appends that had filled the nodes, and the survivor stores the inline records twice for a while.
- **First decision:** No exemption, because one disk could lose an acknowledged truncation. The workaround was to add space on each node.
- **Fix:** Truncations are exempt. That disk is the group's majority, so its loss needs another `recover group`, which may lose any later command. The effect is only that records return.
  A truncation issues no offset, so the successor cannot diverge from its predecessors.
- **Measured:** With three groups, every truncation was refused in four rounds of `recover group --all`. After the fix, 3 of 3 clusters ended writable and verified: two after one round, and one after two,
  because a group had room for its copy only once the others were truncated.
- **Remains:** A group needs one node with room for its first copy.
- **Tests:** `node.TestRecoveredGroupIsTruncatedWithoutRoomForItsThirdVoter` and `sidelog.TestTruncationsCompleteTheRecoveryOfAFullCluster`.
