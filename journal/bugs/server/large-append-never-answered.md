# A large append got no answer while a disk hung

**Found by** an independent model tester of the clients.

**How it showed.** With the leader's syncs stalled, or those of both followers' main stores, a POST of 256 KiB had no response after 75 s. One byte less got 503.

**Cause.** Only the client's context bounded an upload's check, its local writes and its commit. `Upload` and sideloaded appends over gRPC share that code.

**Fix.** The check and the commit each have 8 s. A check that times out is refused, because no record was proposed; a commit has an unknown outcome.
Staging has no time limit. It is refused once it has read nothing for 2 s while `CheckProgress` fails, or while one write or sync of a staged file has run for 30 s.
A loss of the leadership alone does not end it, because a retry at the new leader reuses the staged bytes.

The cost is that a commit which takes over 8 s, for example while followers fetch earlier payloads, gets `timeout`. The Go client retries that with its producer sequence.

**Tests.** `TestUploadIsRefusedIfTheLeadersDiskHangs`, `TestUploadWithoutAMajorityHasAnUnknownOutcome`, `TestTransferOfAnHTTPAppendMayOutlastTheRequestTimeout`.
