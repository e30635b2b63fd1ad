# A scheduled prune removed the only backup of a lost group

**How it showed.** The manual's procedure is `node mark-lost`, `group delete --force` and `restore`. On real processes, a `backup` and a `generation prune --keep-last 1` between the last two steps removed the group's copy.
The backup alone made `restore` fail, because the latest complete generation lacked the group.

**Cause.** The catalog kept no difference between a group that its owner deleted and one that was lost.

**Fix.** A deletion without a seal records the ID in the catalog, in the same mutation. A backup treats that group like one that is missing after `recover meta`: it keeps the copy, and is partial until the group
is restored or `--accept-replaced` leaves it out. The field needs cluster version 5, so such a deletion is refused until the upgrade has finished.

| Rejected option | Reason |
|---|---|
| Run `backup` before the deletion, and keep a group that failed in it | It protects only the directory that the operator remembers. |
| `restore` deletes the lost group itself | The former procedure would still lose the copy, and so would every other backup directory. |
| `prune` keeps the last copy of every deleted group | Deleted data would never leave a backup. |

**Test.** `sidelog.TestPruneKeepsTheCopyOfALostGroupThatWasDeletedForItsRestore`.
