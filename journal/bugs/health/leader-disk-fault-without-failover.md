# A lasting fault of the leader's disk stopped reads, imports or truncations

**Found by** an independent model tester of the core.

**How it showed.** Three real nodes, a fault on the leader's disk only, and calls retried for 90 s by CLI and HTTP. The leader stayed.

| Fault | Before | Cause | After |
|---|---|---|---|
| Reads of one side file hang | Uploads hang too | The reads kept their scheduler permits | Uploads pass at once |
| Reads of segments hang | No page, download or truncation | No timeout and no health signal | Answered after 6 s |
| Reads or opens of side files hang | HTTP downloads get 503 | Only `damaged` led to another replica | Answered after 20 s |
| Side writes get ENOSPC despite free space | Every import gets `disk_full` | The write health ignored ENOSPC | The third attempt passes |
| `fallocate` gets EIO | Every import gets `unavailable` | It was not observed, nor were the tail's write and `ftruncate` | The second attempt passes |
| Reads of segments get EIO | Every truncation gets `damaged` | Its plan needed the local entry | Passes at once |

**Fix.**

- `disk.ReadMonitor` sees the reads of side files, segments and tables. One that lasts 5 s is evidence for the degradation detector. The `Stalled` bit was
  rejected: it has no hysteresis, and on all nodes it would report writable groups as unavailable.
- A read returns its permit after 2 s. Further reads of that side file wait without one. At most 32 reads run without a permit; beyond that, uploads that make no progress are refused.
- A request leaves a hung read of entries after 6 s. Reads and truncations then use another replica's entry, as they do for a damaged one. HTTP downloads continue on another replica.
- Two consecutive probes of 1 MiB that get ENOSPC at the space level `ok` are a write failure. On a full disk the level changes before the second.
- `drop_oldest` searches only local entries. A node is therefore degraded if no entry of a repair can be read back, which plain damage does not cause.

**Limits.** The detector needs two reachable peers. With one, the leader stays, and a read of a hung entry takes 6 s at first, then 500 ms. A quota that leaves over 1 MiB still refuses
larger imports without a failover, as a nearly full disk does.

**Tests.** `internal/node/leader_disk_test.go`, `TestHTTPDownloadContinuesOnAnotherReplicaIfTheDiskHangs`.
