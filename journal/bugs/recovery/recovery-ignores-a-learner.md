# `recover group` ignored a running learner with the newest log, and leaked its replica

**Found by** an independent model reviewer of the recovery fixes.

**How it showed.** After `recover meta`, a group kept 1 record although a learner on a running node had 30. The learner's replica then
stayed, and `verify` failed.

**Cause.** The recovery asked the voters and the target's stores, and a deletion reached the members of the catalog's configuration. Without
a leader, that configuration can lack a learner.

**Fix.** The controller remembers the stores that report a replica and are no members. A recovery asks every live holder, and a deletion reaches them all.

**Test.** `control.TestLearnerThatTheCatalogLacksIsAskedAndRemoved`.
