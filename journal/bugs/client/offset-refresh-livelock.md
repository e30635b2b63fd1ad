# After an outage, a writer with short timeouts saved nothing

**Found by** an independent model tester of 1456042, which caused it.

**How it showed.** A Go writer sent 1,000 appends a second, each with a timeout of 2 s. After an outage of 14 s, all failed although the cluster was healthy.

**Cause.** The read of a recent offset ran with the context of the oldest waiting call, which had less than a round trip left.

**Fix.** That read has its own timeout.

**Test.** `client.TestOffsetRefreshOutlivesTheCallThatStartedIt`.
