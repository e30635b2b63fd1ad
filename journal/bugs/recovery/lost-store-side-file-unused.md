# A lost store's intact side file was never used

**Found by** an independent model reviewer of the replica's fixes.

**How it showed.** One node lost its store, and a side file was damaged on the other two, or on one while the other lagged. Reads gave `damaged`, and the rebuild never ended.

**Cause.** Fetches and repairs asked only members, for referenced payloads. Only `recover group` read retained files, and it refuses a group with a leader.

**Fix.** After a failed fetch, a replica checks its own retained file against the manifest and takes over its name in place. An unlink and a rename would lose it in a crash.
That did not help with a lagging voter, because the group could not add the learner. So a failed repair also reads the file by name from the non-members
at the members' addresses, and from one random node in case the directory has moved.

**Tests.** `sidelog.TestLastIntactSideFileIsTakenFromALostStore`, `sidelog.TestLastIntactSideFileIsTakenFromALostStoreWithoutAQuorum`, `sidestore.TestStagedRetainedFileIsLinkedWithoutAnUnlink`.
