# A node deleted a lost store that held the only copy of its groups

**Found by** `TestLostStoreThatReturnsAfterMetaRecoveryIsListed`, which failed once on four busy cores.

**How it showed.** A node with a lost store returned after `recover meta`. Its groups were listed, but `recover group` found "no reachable replica".

**Cause.** A recovered catalog that lacks the store's groups answers a report with a discard of the whole store. The node ignores discards
until the catalog has adopted those groups, but checked that only when the response arrived. The adoption runs concurrently and can commit in
the round that the response waits for, so the node applied a discard from before the adoption.

**Fix.** The node applies a response's discards only if the adoption had ended before it sent the report.

**Cost.** An unneeded lost store can stay for one more report.

**Test.** `placement.TestDiscardRequestedBeforeAdoptionIsIgnored`.
