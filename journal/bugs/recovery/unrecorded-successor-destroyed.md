# A fallback destroyed the records of a successor whose configuration was not recorded

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** A recovered group acknowledged a record before it reached its target. The meta leader changed and the group's nodes were lost. `recover group`
served the former group's record at that offset without a warning, and the returning nodes destroyed the acknowledged one.

**Cause.** The catalog recorded a configuration only on its target. The next meta leader saw one voter, and concluded that the group had taken no writes.

**Fix.** Each configuration of a recovering group is committed before the next membership change is sent. From two voters and a learner on, the group counts as possibly
written. A further recovery then does not inherit its predecessors, so a rerun makes the same check.

**Cost.** Up to four more catalog records for each recovery. A successor that was lost just before its third promotion can need `--accept-unverified` without having taken a write.

**Limit.** From reading, not shown: after `recover meta`, the catalog has only the configuration of the reachable replicas, which may be older.

**Tests.** `TestSuccessorCountsAsDivergedBeforeItsThirdVoterIsPromoted`.
