# A timed-out deletion undid a later creation

**Found by** an independent model tester of client histories. A cut-off node kept an abandoned `group delete`, and ran it after `group create`
had returned the group and five appends were acknowledged.

**Cause.** A deletion named no catalog version, and the creation of an existing name left no trace. `MoveLeader` and `MoveReplica` named none either.

**Fix.** All three name the version. A creation stores `min_deletion_version` in the catalog, which refuses the deletions that began before it.
The seal that the meta leader sends can be delayed too. A deletion therefore first commits `has_deletion_attempt`, and a creation of
such a group also commits the version in the group's own log. The table of changes would not do: a deletion's own mark, or any move, would refuse its retry.

**Cost.** A round trip for each deletion or move. A catalog write for each deletion, and for each creation of an existing name. Continuous creations
can starve a deletion. Deletions are ordered only from cluster version 4. An HTTP `DELETE` names no version, so it begins when its node has read one.

**Tests.** `TestDelayedDeletionUndoesNoLaterCreation`, `TestCreationSupersedesSealInFlight`, `TestDelayedMoveUndoesNoLaterMove`.

**Open.** An independent model reviewer of this fix showed that `import --create` and `restore` create only missing groups, and so supersede no deletion.
No fix was tried. `client.TestDelayedDeletionUndoesNoLaterImportThatCreatesGroups` is expected to fail.
