# After `recover meta`, existing groups "did not exist"

**Found by** two failures of the test suite on a very slow disk. The other cases were leads of an independent model tester of the operator's tools.

| How it showed | Cause | Fix |
|---|---|---|
| `recover group g` said that the group did not exist, and `--all` that every group was working. | The first leader took requests, and `recover meta` returned, before the rebuilt catalog was committed. | The leader commits first. The command returns once the late nodes' groups and lost stores are committed too. |
| A repeated `recover group --all` succeeded while a group had one voter. | That voter is a majority. | It waits for three voters, as the first command does. |
| By reading: a recovery skipped the lost stores of nodes that had not reported yet. | It asked only live nodes. | It waits for unknown liveness, and every node with a lost store must answer or be lost. |
| A restore into the recovered cluster left out the default retention. | It took the same cluster ID for the same catalog. | It compares the generation of the meta group too. |

**Tests.** In `cmd/sidelog`: `TestRecoverMetaOnASlowDiskReturnsWithItsGroupsListed`, `TestFormerReplicasOutliveTheOnlyCopyOfARecoveredGroup` and
`TestRestoreBringsBackTheDefaultRetentionAfterMetaRecovery`.
