# After `recover meta` from a lost store, wiped stores stayed active without an address

**Found by** an independent model tester of the operator's tools.

**How it showed.** `verify` failed for good with "missing port in address", and `status` listed nameless nodes as down.

**Cause.** The addresses were lost with the survivor's store. The groups in it named their members, which became active stores that no
command could name.

**Fix.** A recovered catalog marks a store without an address as lost. If it reports after all, it is active again.

**Test.** `sidelog.TestMetaRecoveryFromOneLostStoreMarksTheWipedStoresAsLost`.
