# Nodes with outdated knowledge gave definite answers

**Found by** an independent model tester of client histories.

**How it showed.** A follower that caught up answered `truncated` with "there is no snapshot". A node with an empty disk answered
`upgrade_required`, and so did one that had not heard of an activation which `status` already showed. A deposed leader answered
`out_of_order` for a saved sequence. A cursor command just before a deletion reported a seal.

**Cause.** A heartbeat truncates a follower's log ahead of its state. A node without a cluster counted as version 1. `checkOrder` answered
without a quorum. A command's status was taken after the later deletion, which also seals.

**Fix.** The follower and the node answer `unavailable` until they know. `out_of_order` waits for the committed tail and a quorum, like
every other failed condition. The command ends with `group_not_found` and an unknown outcome.

**Tests.** `TestFollowerThatCatchesUpDeniesNoSnapshot`, `TestUpgradeIsRequiredOnlyIfTheVersionCannotBeActive`,
`TestDeposedLeaderDeniesNoSequence` and `TestCommandBeforeADeletionReportsNoSeal`.
