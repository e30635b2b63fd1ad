# A second `recover meta` from lost stores reused a generation, and its groups were deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** A cluster that had been recovered once lost every store. `recover meta` chose generation 1 again and listed no group that
the first generation 1 had created. The nodes then discarded the lost stores, and a new group got a lost group's ID.

**Cause.** The only record of the generation was a tombstone in the main store, which was lost with it.

**Fix.** A node also takes the generation from `store.json`, and the new generation exceeds that of every group ID in the lost stores.

**Test.** `sidelog.TestSecondMetaRecoveryFromLostStoresKeepsTheGroupsOfTheFirst`.
