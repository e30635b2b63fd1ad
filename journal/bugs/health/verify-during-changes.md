# `verify` failed while nodes joined or left

- **Showed:** two loops of `verify` beside 3 joins, resizes, deletions and 3 decommissionings, on 300 groups: 8 of 40 runs failed, and each failure
  made the verdict critical. A joined node was "unreachable" without an address, and a decommissioned and stopped one "cannot be checked".
- **Cause:** the nodes were listed once, and a group had 6 attempts however often it changed.
- **Fix:** the nodes are listed before each step, and a node's failure counts only if it is still a member at the end. A group's attempts count
  per configuration, and an unhealthy verdict counts only in a configuration that was already asked for. The same load then passed 56 of 56 runs.
- **Found by reading:** the compared range was that of all members, so a lagging learner left the voters' logs uncompared. It is now the voters' range.
- **Not built:** pausing moves during a verification, which would delay repairs for as long as it reads.
- **Open:** a join can move the meta leader. The call then ends with `unavailable` and records nothing, and the Go client repeats it.
- **Tests:** `TestVerifyPassesWhileNodesJoinAndLeave` and `TestVerdictOnGroup`.
