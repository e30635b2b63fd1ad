# A tail on a stuck follower looked idle for 13 to 26 s

**Found by** an independent model tester of the core.

**How it showed.** A tail that was opened on a follower which already waited for a slow fetch failed after 13 s instead of 5 s.
With only the connections to a follower dropped, its tail sent heartbeats for 26 s while records committed.

**Cause.** A replica without watchers ignored its leader's commit index until the next sweep. In the second case the follower's own
connection kept the leader live, although the leader's messages use the other one.

**Fix.** A replica always records that index. The transport reports a peer that has not pinged for 3 s as `CannotSend`, which fails the watchers
of the groups that it leads. Elections do not use that, because the follower could receive no vote. The two cases now take 0 s and 3 s.

**Tests.** `TestFollowerThatIsAlreadyStuckFailsANewWatcher`, `TestFollowerThatAcceptsNoConnectionFailsItsWatchers`.
