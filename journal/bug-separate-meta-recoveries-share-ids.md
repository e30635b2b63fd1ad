# Two meta recoveries that could not reach each other issued the same group IDs

**Found by** a review of the manual. It was a known issue.

**How it showed.** `recover meta` on each side of a partition started generation 1, so both catalogs issued the same group IDs, and neither replaced the other.

**Cause.** The new generation was the former one plus 1.

**Fix.** The step is the position of the first reachable store among the known stores. The sides have no store in common, so their steps differ.
When they meet, the higher generation adopts the other's groups.

| Rejected option | Reason |
|---|---|
| A random step | A range that makes a collision negligible gives IDs beyond 2⁵³, which many JSON readers round. |

**Still open.** The generations can be equal if the sides know different stores, or one side recovers twice. Without communication, only a number
as wide as a store ID is unique.

The higher generation can also be the abandoned one. If it hears of a recovered group before the tombstone of the former group, it lists the recovered
one under its displaced name, and a revoked name cannot be given back. No record is lost.

**Tests.** `sidelog.TestMetaRecoveriesThatCannotReachEachOtherGetDifferentGenerations`. Expected to fail:
`placement.TestMetaRecoveriesThatKnowDifferentStoresGetDifferentGenerations` and
`control.TestSuccessorKeepsItsNameIfItIsReportedBeforeTheTombstoneOfItsPredecessor`.
