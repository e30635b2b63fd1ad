# Some server errors of an object store were not retried

**Found by** an independent model tester of clients.

**How it showed.** The statuses 507 and 520 failed a file at once.

**Cause.** The SDK's list of retriable statuses has only those that AWS sends.

**Fix.** Every 5xx status except 501 counts as an unavailable store.

**Test.** `s3source.TestOnlyErrorsThatMayPassAreUnavailable`.
