# Nodes that returned after `recover group` destroyed the only copies of acknowledged records

**Found by** a review of the manual, which admitted it.

**How it showed.** A group was recovered from a lagging survivor. Its other two nodes came back with the later records, and were told to destroy
their replicas. The same happened to a majority that was only cut off, and had kept acknowledging.

**Cause.** The catalog knew only that the former group was deleted.

**Fix.** The successor's catalog record describes the log that was copied. If a returning replica may have a record beyond it, the former group is
listed under its displaced name, and its replicas are retired. `recover group` then makes it readable.

| Rejected option | Reason |
|---|---|
| Let the returned majority serve under the displaced name | The survivor has the group's tombstone, and would answer "deleted" and never take a replica again. |
| Copy it automatically | A returning rack would double the size of thousands of groups. |
| Keep a cut-off majority from acknowledging | It would need a lease from the meta group, without which groups must keep working. |

**Cost.** Such a group is unavailable, so `verify` and `backup` fail until an operator recovers or deletes it. It needs cluster version 4.

**Tests.** `sidelog.TestRecordsOfNodesThatReturnAfterARecoveryAreKept` and `control.TestReturningReplicaIsKeptOnlyForRecordsThatItsSuccessorLacks`.
