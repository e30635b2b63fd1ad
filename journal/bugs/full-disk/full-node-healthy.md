# A full node counted as healthy

**Found by** an independent model tester of the operator's tools. One of three nodes had no space, and its groups were idle. `safe-to-stop`
approved another node, after whose stop every append got `disk_full`.

**Cause.** A leader reported a full follower only once it lagged.

**Fix.** The status, the overview and `safe-to-stop` count a voter whose store refuses payloads as unhealthy. The leader's measurement is
unchanged, because promotions and transfers use it and must go on among full nodes. `verify` still passes, since the replica is complete.

**Cost.** While two nodes of a group are full, no node of that group is safe to stop.

**Test.** `TestIdleReplicaOnAFullNodeIsNotHealthy`.
