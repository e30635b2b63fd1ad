# After `recover meta`, `backup` took a lost group for deleted

**Found by** an independent model tester of the operator's tools.

**How it showed.** Every replica of a group was lost together with the meta majority. The next `backup` added a complete generation
without the group, and `prune` removed its last copy.

**Cause.** `backup` took every name that the catalog did not list for a deletion, but a recovered catalog lists only what survived.

**Fix.** Each copy records the generation of the meta group that held it. A missing group is left out only if the meta group is still of
that generation. Otherwise it keeps its copy and makes the generation partial, until it is restored or `--accept-replaced` is passed.

Asking the catalog whether the saved ID was deleted is not enough: a recovery deletes an ID too, and its successor may be the one that was
lost. Reading a survivor's copy of the former catalog is not enough either, because there may be none.

**Cost.** A group that was deleted between the last backup and a `recover meta` needs the flag once.

**Test.** `sidelog.TestBackupKeepsAGroupThatARecoveredMetaGroupDoesNotList`.
