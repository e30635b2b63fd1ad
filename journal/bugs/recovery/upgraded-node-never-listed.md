# A replica that returned from before cluster version 4 was never listed if its displaced name was taken

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node was away during the upgrade and two meta recoveries. After its return no group listed its records, and `verify` kept failing, in 3 of 3 runs.

**Cause.** A numbered displaced name needs cluster version 4 at the store, whose first report has version 3. Later reports omitted the unchanged replica.

**Fix.** A node reports all its replicas again when its cluster version changes.

**Cost.** One more full report for each node and version.

**Test.** `placement.TestUnchangedReplicaIsReportedAgainAtANewClusterVersion`.
