# The load tests of the memory budget failed now and then under the race detector

**Found by** CI, which failed five tests of `internal/server` on b9b441e0, all in its race step.

**How it showed.** Nodes reset the tests' connections, or refused uploads that "sent less than 1024 bytes in 2s". The
virtual machine lost 35 to 55% of its CPU time to its host. The package also failed when it ran alone.

**Cause.** The tests, not the product. They give nodes the smallest memory budget, and expect that clients which keep up
the documented rates are never evicted. The nodes are separate processes and never instrumented, so `-race` slows only the
clients. Each first write to the detector's shadow memory also flushes the TLB of every core that runs the process, and
waits for virtual CPUs that the host has descheduled: 47% of the test process's samples were in `smp_call_function_many_cond`.
The clients then stalled for seconds, and the nodes evicted them as the manual says.

Six of these tests, run together at a load average of 95 to 213:

| Build | Runs with a failure |
|---|---|
| `-race`, also with `-cpu` 1, 2 or 4 and a higher `clear_shadow_mmap_threshold` | 6 of 7 |
| Without `-race` | 0 of 4 |

**Fix.** `startBudgetCluster` skips a race build. Its tests run in CI's first step, with unchanged limits and workloads.
The race step passes `-cpu 6`, and both steps run fewer packages at once.

**Cost.** The race detector no longer sees the Go client under these loads. An independent model reviewer found no product function that
only those 26 tests reach in their process. `client.TestConcurrentUploadStreams` keeps concurrent uploads under the detector.
