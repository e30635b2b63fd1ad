# A recovered catalog took a replaced group for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** `recover group` ran just after the cluster reached version 4, and the new nodes failed before the survivor's next report. After a second
`recover meta`, the former majority returned and destroyed its replicas, with 20 acknowledged records.

**Cause.** The controller counted a replaced group's tombstone, or its retired replica, as a deletion unless the catalog or the reporting store had version 4 active.
A store learns of the active version up to one report later than a recovery may start.

**Fix.** A replaced group's tombstone never counts as a deletion. For a retired replica the controller checks the version that the store requires, which is
stored before any recovery. A store that returns with an earlier format is told to retire a replica only once it has stored version 4.

**Cost.** Such a store retires its replicas about one report, 1 s, later. They lose their names as early as before.

**Test.** `control.TestReplacedGroupIsListedBeforeARecoveredCatalogReachesVersion4`, `control.TestRetirementWaitsUntilAReturningStoreHasFormat4`.
