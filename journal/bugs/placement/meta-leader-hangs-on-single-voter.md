# The meta leader hung when the only voter of a group was lost

**Found by** the test of another fix, which lost a recovered group's first copy together with the meta group.

**How it showed.** `recover meta` never returned, and the node answered no request about the cluster.

**Cause.** With fewer than three nodes, the adopted group kept a target of one store. Replacing that store searched the copysets of the first
kept store, of which there was none. The panic left the controller's mutex locked, and a deferred function waited for it.

**Fix.** A search without a kept store reuses no copyset.

**Test.** `control.TestControllerSurvivesTheLossOfTheOnlyVoterOfAnAdoptedGroup`.
