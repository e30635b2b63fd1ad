# The final check of a fault test exceeded the test's timeout

**Found by** a CI run with the race detector, at a load average near 150.

**How it showed.** The 5-minute context of `promises.TestPromisesHoldWithoutClientRouting` expired in a follower's `ReadRecord` of the last group, 4 minutes after the last fault. That looked like a hung read.

**Cause.** The test was wrong. `checkReplica` read each retained record of each replica with one call at a time, about 40,000 calls. Two instrumented runs at the same load failed in the same group after about 38,000 reads in 159 s. The slowest read took 458 ms. The compilation of the node had used 75 s of their timeout.

**Fix.** The check makes the same calls, 32 at a time, and the timeout starts after the compilation. The limits, workload and seed are unchanged. An error names its offset and duration, and a read that takes 20 s logs the goroutines of the client and the node.

**Test.** `promises.TestReplicaCheckReadsEveryRecordConcurrently`.
