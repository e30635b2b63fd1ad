# The recovery of a full cluster can leave groups that cannot be truncated

- **Status:** Open. Nothing is lost, and the recovered groups are readable.
- **Found by** an independent model tester of the operator's tools.
- **Symptom:** Three nodes with `--max-disk 256MiB` took 2 MiB records and then 100 kB records until they refused both. Two were wiped. `recover group --all`
  failed in 8 of 8 clusters. In 3 of them every truncation was refused, because each group had fewer than three voters.
- **Cause:** `checkVoterCount` refuses a truncation below three voters, and the third replica needs the space that the truncation would free. A copy stops at a
  larger reserve than the small appends that had filled the nodes, and the survivor stores the inline records twice for a while.
- **Not attempted:** Exempting truncations. With one voter, one disk could lose an acknowledged truncation. An exemption for two voters leaves the groups
  with one voter, and those that no node has room to copy.
- **Workaround:** Add space on each node, and repeat `recover group`. After restarts with `--max-disk 512MiB`, all groups were truncated in 2 of 2 clusters.
  With more space on the two wiped nodes only, `recover` timed out in 1 of 2.
- **Test:** `node.TestRecoveredGroupIsTruncatedWithoutRoomForItsThirdVoter`, an expected failure. It also checks that added space ends the refusal.
