# `node decommission` counted dead nodes

**Found by** an independent model tester. With one of four nodes dead, a live one was accepted for decommissioning. Its replicas had nowhere
to go, so `--wait` did not end.

**Cause.** The check counted every node that was not decommissioned or lost.

**Fix.** It counts live nodes, and waits for a new meta leader to learn which those are. Leaving out only the nodes beyond `--dead-after` would
not do, because each meta leader measures that time from its own start.

An independent model reviewer then found the same hang in the meta group, which kept five voters with four usable nodes. It now shrinks to
three if a retiring voter has no replacement that is not dead.

**Tests.** `TestDecommissioningCountsOnlyLiveNodes` and `TestMetaGroupShrinksIfOnlyADeadNodeCouldReplaceADecommissionedVoter`.
