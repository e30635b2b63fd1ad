# A recovered group kept one voter, and `recover group` never returned

**Found by** `promises.TestImportsSurviveKillsRestoresAndRecovery` at a load average of 250.

**How it showed.** Every recovery succeeded, but the command waited for three voters until it was killed. In a reproduction with 30 groups
and delayed syncs, some groups had a leader that `group list` did not show, and got no learner.

**Cause.** The first membership change can reach the new replica while it is a candidate. Its result, which names no leader, returns with
the slowest action of the batch, possibly after the replica's report that it leads that term. The controller took the result for a
step-down. A leader reports its election once, so the group got no further action. Any group with an action in flight during an election was exposed.

**Fix.** The controller ignores the summary in an action's result if it has the known term and no leader.

**Cost.** A step-down within a term is known from the next report instead of an earlier action result.

**Test.** `control.TestRecoveredGroupGrowsAfterDelayedActionResult`.
