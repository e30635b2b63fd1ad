# Two backpressure tests failed if the leader moved

**Found by** a model developer's test run at a load average near 300.

**How it showed.** 358 of the 400 clients of `server.TestManyStreamsOfMediumAppendsWait` got `not_leader`.

**Cause.** The test was wrong. The leader was degraded by a commit latency of 122 ms, and handed over its groups. The clients use direct routing, and followed no redirect. A `MoveLeader` during the appends failed this test and `TestManyLargeBatchesWait` in 3 of 3 runs.

**Fix.** An append that gets `not_leader` goes to the new leader. Any other error still fails the test.

**Test.** Those two, which were also run with that `MoveLeader`.
