# Two failures of one node left groups without a quorum

**Found by** an independent model tester of the core. One node of three got an empty disk, and failed again during its rebuild. 148 to 493
of 2,000 groups then had no leader, although the other two nodes never failed. After a second empty disk only `recover group` helped.

**Cause.** A replacement was promoted before the lost voter was removed. In between, the group had four voters and a quorum of three, so
it depended on the new voter. The check of the remaining replicas before a removal made that interval longer.

**Fix.** A promotion names the unreachable voter that it replaces. The group's leader demotes that voter first, and promotes the learner
with its next entry. The quorum stays at two. If the learner fails in between, the two voters go on taking writes: the descriptor names
the demoted member, which tells this from a recovered group that is still growing. The demoted member keeps its replica until the group has
three voters and their check has passed, and is promoted again if it returns first. Groups of five follow the same steps.

Joint consensus would swap both members in one step. Every quorum computation of the replicas, the health rules and the recovery would
have to learn about two configurations, and the gain is only the few milliseconds in which a returning voter cannot stand in.

**Cost.** It needs cluster version 4. A move between live nodes still passes through four voters, which tolerate one failure, as three do.

**Tests.** `TestGroupSurvivesTheFailureOfALostVotersReplacement` and `TestRepairNeverRaisesTheQuorum`. The seeded simulation of the replicas
replaces lost stores this way, and its model accepts two voters only beside a demoted member.
