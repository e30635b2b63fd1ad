# A timed-out deletion undid a later creation

**Found by** an independent model tester of client histories. A cut-off node kept an abandoned `group delete`, and ran it after `group create`
had returned the group and five appends were acknowledged.

**Cause.** A deletion named no catalog version, and the creation of an existing name left no trace. `MoveLeader` and `MoveReplica` named none either.

**Fix.** All three name the version. A creation stores `min_deletion_version` in the catalog, which refuses the deletions that began before it.
The seal that the meta leader sends can be delayed too. A deletion therefore first commits `has_deletion_attempt`, and a creation of
such a group also commits the version in the group's own log. The table of changes would not do: a deletion's own mark, or any move, would refuse its retry.

**Cost.** A round trip for each deletion or move. A catalog write for each deletion, and for each creation of an existing name. Continuous creations
can starve a deletion. Deletions are ordered only from cluster version 4.

**Tests.** `TestDelayedDeletionUndoesNoLaterCreation`, `TestCreationSupersedesSealInFlight`, `TestDelayedMoveUndoesNoLaterMove`.

## Imports, restores and HTTP

**Found by** an independent model reviewer of that fix. A delayed deletion removed a group that `import --create` or `restore` had just filled.

**Cause.** Both created only missing groups. HTTP could name no version, so the node read one, however late, and began again if a creation had superseded it.

**Fix.** `restore` creates an existing name too. An import sends `CreateGroups` with `existing_only`, which a writer may do: in one batch for most groups,
and alone, with a query's timeout, for each that needs its leader. HTTP `PUT` and `DELETE` take `catalog_version`.

A change without a version gets that of its arrival, and never a later one. The meta leader returns the ages of its latest versions, and the node takes the latest that
is older than the request. The version of the node's last report would refuse a `DELETE` within a second of a `PUT`, and a timeout for the read would leave a window.

**Limits.** No server can tell a request without a version from a new one if it was delayed before a node read it. Appends and imports without `--create` work without
the meta group, so they cannot write to the catalog.

**Tests.** `TestDelayedDeletionUndoesNoLaterImportThatCreatesGroups`, `TestUnsettledDeletionDelaysNoOtherGroupOfAnImport`, `TestWriterSupersedesDeletionsAndCreatesNoGroup`,
`TestDelayedDeletionUndoesNoLaterRestore`, `TestDelayedHTTPRequestUndoesNoLaterCreationOrDeletion`, `TestNodeAppliesNoHTTPDeletionAfterALaterCreation`, `TestNodeAppliesNoHTTPCreationAfterALaterDeletion`.
