# Creations of an existing group starved its moves and resizes

**Found by** an independent model reviewer of the fix of [late deletions](bug-late-deletion.md), which caused it.

**How it showed.** Beside 40 creations per second, `group move-leader`, `move-replica` and `set --replicas` timed out at a round trip of 30 ms.

**Cause.** Each creation rewrote the group's record, and every rewrite superseded the requests that had begun before it.

**Fix.** A record that is written only to order deletions says so, and supersedes nothing else.

**Test.** `placement.TestCreationOfAnExistingGroupSupersedesNoResize`.
