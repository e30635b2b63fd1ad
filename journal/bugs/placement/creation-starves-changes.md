# Creations of an existing group starved its moves and resizes

**Found by** an independent model reviewer of the fix of [late deletions](late-deletion.md), which caused it.

**How it showed.** Beside 40 creations per second, `group move-leader`, `move-replica` and `set --replicas` timed out at a round trip of 30 ms.

**Cause.** Each creation rewrote the group's record, and every rewrite superseded the requests that had begun before it.

**Fix.** A record that is written only to order deletions says so, and supersedes nothing else.

**Test.** `placement.TestCreationOfAnExistingGroupSupersedesNoResize`.

The same reviewer found two more effects of that fix:

| Symptom | Cause | Fix | Test in `placement` |
|---|---|---|---|
| A creation of 10,000 groups failed with a false `conflict`. | The rewrites caused a catalog snapshot every second, and each made the table of changes forget. | It forgets only from 65,536 settings on. | `TestSnapshotsSupersedeNoRequestWhileFewSettingsHaveChanged` |
| A leaderless group with an attempted deletion blocked the other names of a creation. | Its error failed the request. | It fails only its own name. | `TestUnsettledDeletionBlocksNoOtherCreation` |
