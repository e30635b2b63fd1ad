# A linearizable download returned the record of a deleted group

**Found by** an independent model tester of the core.

**How it showed.** A node had missed the deletion and re-creation of a group. When the new leader's side file was missing, a gRPC `ReadRecord` without an ID, sent through that node, returned the former group's record.

**Cause.** After damage or a failure of its source, a routed download continues as a follower read. It did so by name, so the entry node's stale replica answered.

**Fix.** The source names its group ID in the first message and in the `damaged` error, and the download pins it. A source of an earlier release names none, so that download keeps its consistency.
The HTTP fallback and the Go client pin the ID before they read.

**Tests.** `server.TestDownloadContinuesOnlyInTheGroupOfItsSource` and `TestDownloadNamesTheGroupOfItsSource`. The whole case needs a partial partition of gRPC too, which only the tester's script has.
