# `restore` succeeded without the cursors, epoch, seal or replica count

**Found by** an independent model tester of the operator's tools, and a tester who followed leads from reading.

| How it showed | Cause | Fix |
|---|---|---|
| A consumer that registered during a restore kept offset 0. A writer's fence got a used epoch, and blocked the restore for good. | An unfinished group refused only appends. | It refuses every command that does not name the restore. The restore advances a cursor that exists. |
| A used group with the same bytes counted as restored. | Only the records were compared. | Times, cursors, epoch, seal, retention and replica count are compared too. |
| An unused group kept its own replica count. | The count was used only for a creation. | The restore resizes the group. On too few nodes it restores the rest, and fails. |
| By reading: a rerun passed on a group that a recovery had shortened and writers had filled again. | The finished restore stayed in the state. | A recovery clears it. |
| By reading: at cluster version 1, a kill before the 256th cursor lost that cursor. | The rerun saw equal records. | The rerun sets it. |

Setting the cursors before the records would have let consumers start earlier, but a cursor beyond the log's end breaks every lag.

**Cost.** Only a restore that sends `restore_id` [excludes other callers](previous-release-restore.md).

**Tests.** `backup.TestRestoredState` and `backup.TestRestoreResizesAnUnusedGroup`.
