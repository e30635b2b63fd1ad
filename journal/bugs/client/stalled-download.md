# A read never left a node whose disk hung

**Found by** an independent model tester of the clients.

**How it showed.** A download of 128 MiB stayed at 6 MiB until the command's timeout, although the group had a new leader within 4 s.

**Cause.** The Go client leaves a replica only if pings fail, and the node answered them. The node waited for its read without a limit.

**Fix.** The client's ping names the `Log` service, whose health check fails while a write or a worker has hung for 5 s. For other clients,
and for a disk on which only reads hang, a download ends with `unavailable` after 20 s without a chunk.

**Tests.** `TestFollowerReadLeavesANodeWhoseDiskHangs` and `TestDownloadEndsIfItsDiskHangs`.
