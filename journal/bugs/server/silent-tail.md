# A tail on a follower that could not advance looked idle

**Found by** an independent model tester of the clients.

**How it showed.** With the follower's connections to the leader dropped, or its writes in `side/` stalled, an HTTP tail and `read --follow`
got only heartbeats for 70 s while the group committed a record.

**Cause.** A follower failed its watchers only without a leader, or after refused probes. Here it had a leader, and its fetch never ended.

**Fix.** A follower with watchers compares its applied index with the commit index in the leader's messages. After 5 s behind without
progress it fails them with `unavailable`, and clients move to another replica. The cost is that a tail also leaves a follower that needs
over 5 s to fetch one payload.

**Tests.** `TestFollowerThatCannotAdvanceFailsItsWatchers`.
