# Former replicas and lost stores were removed before their replacement was complete

**Found by** a review of the manual and the journal, and, for the outdated configuration, by an independent model tester of the
operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| A recovered group had one copy, and a node that was short of space destroyed its former replica or lost store. | Making room came first. | They stay until the group has two voters. |
| The same on any node below cluster version 3. | Replicas are retired only from that version on. | `recover group` needs version 3. |
| The same after `recover meta`, even if the one copy was lost. | A retired replica reported itself as deleted, and only the former catalog knew better. | It reports its retirement. The catalog links it to its successor, or lists it again if there is none. |
| A full node discarded a lost store's side files while the other voters had undetected damage. | "Healthy" covers only the damage that a read has found. | A quorum of other voters reads its whole replicas first. |
| After `recover meta`, a node discarded the only copy of a group's side files. | The catalog had an outdated configuration, which did not list that store. | Files of a group without a leader stay. Only a leader proves that a configuration is current. |

**Cost.** If no other node has room for a second copy, a recovered group stays read-only until one is added. A lost store's directory stays
while any group has no leader. An early discard reads the group on its other voters.

**Tests.** In `internal/placement/control`: `TestFormerReplicasAreKeptUntilTheirSuccessorHasThreeVoters`,
`TestFormerStoreFilesAreKeptWhileARecoveredGroupHasOneCopy`, `TestRecoveryWaitsForTheVersionThatRetiresReplicas`,
`TestRecoveredMetaGroupKeepsRetiredReplicas`, `TestFullSuccessorKeepsFilesThatAnotherVoterHasDamagedUnnoticed` and
`TestFormerStoreFilesAreKeptForAGroupWithoutALeader`. On real processes: `sidelog.TestFormerReplicasOutliveTheOnlyCopyAndTheMetaGroup`.
