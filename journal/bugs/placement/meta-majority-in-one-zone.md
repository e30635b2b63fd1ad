# Added nodes put the meta group's majority into one zone

- **Found by** an independent model tester of the operator's tools.
- **Showed:** with zones of 3, 1 and 1 nodes, `status` said HEALTHY, and the loss of the first zone left the meta group without a majority.
- **Cause:** the meta group grew to five voters as soon as five stores were in service.
- **Fix:** it keeps three voters while only those can survive the loss of a zone. It then survives one failed node instead of two.
- **Test:** `TestMetaGroupGrowsOnlyIfItStillSurvivesAZone`.

An independent model tester of this fix found a regression: with zones of 11, 1 and 1 nodes the load factor kept all three voters in one zone. The decision now obeys that factor.
Test: `TestMetaGroupKeepsFiveVotersIfThreeWouldShareAZoneToo`.
It also found that replacing a full or dead voter gave the zones 3, 1 and 1 again, so such stores no longer count: `TestMetaGroupShrinksRatherThanPutItsMajorityInOneZone`.
A second tester found that one full node then shrank five voters that survived every zone, and that each new meta leader grew the group into one zone again.
Both decisions now look at the voters themselves: the same test, and `TestMetaGroupKeepsFiveVotersThatSurviveAZoneBesideAFullNode`.
