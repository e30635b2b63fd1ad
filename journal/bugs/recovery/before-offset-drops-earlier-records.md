# `recover group --before-offset` dropped records below that offset

**Found by** an independent model tester of the operator's tools. The lost snapshot was a lead from reading.

**How it showed.** After one `append --lines` of 1,000 lines, `--before-offset 900` kept no record. If it dropped the latest
application snapshot, the group had none, although the kept log held an earlier one.

**Cause.** The merge dropped the whole Raft entry that held the offset, and only cleared the state's snapshot.

**Fix.** The merge keeps the entry's records below the offset. A divided batch loses its key and its producer's result, so that its retry
is not answered as a duplicate; a stream keeps its key and is marked as having lost its end. A dropped or lost snapshot is replaced
by the last one in the kept entries.

**Tests.** `node.TestCloneKeepsTheRecordsOfABatchBelowBeforeOffset` and `node.TestCloneKeepsTheLastSnapshotBelowBeforeOffset`.
