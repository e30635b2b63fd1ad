# A follower with a low reserve never stored a committed command

**Found by** an independent model tester of 4b2d828, which caused it.

**How it showed.** One follower's disk was full, and a consumer moved its cursor 2,500 times. After the loss of another node, no leader read or truncation succeeded.

**Cause.** The follower deferred each command until its quorum waited for that very entry. The quorum needed it only for the later ones.

**Fix.** It defers commands only while a quorum of live stores has a reserve. Otherwise the leader refuses new ones, so the backlog cannot grow.

**Test.** `node.TestFullFollowerStoresDeferredCommandsOnceTheQuorumNeedsIt`.

**Its limit.** A backlog of commands above all ballasts spent them and stalled every group of the node. The follower keeps deferring such a backlog, like
[missed appends](full-follower-missed-append.md) that do not fit. Test: `node.TestDeferredCommandsAboveTheReserveStallNoOtherGroup`.
