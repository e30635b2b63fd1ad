# A lack of file descriptors counted as damaged entries

**Found by** an independent model tester of the core.

**How it showed.** With `prlimit` on one node of three, `verify` and `status` reported 9 damaged entries, although no byte had changed.
A check also counted intact side files as damaged. With `EMFILE` and `ENOMEM` injected into the only survivor's segments by `strace`, `recover group` kept 0 of 3 intact records.

**Cause.** Every error of a segment's open or read counted as damage. Only [tables](descriptor-limit-counts-as-table-damage.md) had the exception.

**Fix.** With `EMFILE`, `ENFILE` or `ENOMEM`, a `DamagedEntryError` is transient. It fails a check, scrub, rewrite, recovery or peer's fetch instead of being skipped,
and a read without another copy gets `unavailable`. The type stays, because any other error of a worker's read stops the node. The repairer reads such an entry again
until its replica can continue, and counts it only if it then finds damage, or the group has other damage.

**Cost.** Such a leader is not degraded, so its retention can wait until it has descriptors. A truncation uses a peer's copy, and a blocked catch-up moves the leadership.

**Tests.** `internal/node/descriptor_limit_test.go`.
