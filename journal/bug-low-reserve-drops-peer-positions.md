# A store with a low reserve did not save its peers' positions

**Found** as a lead in a model review of 4b2d828, which caused it.

**How it showed.** In a test, a full follower had seen sync count 1,510 of a peer, and knew only 142 after a crash.
It could then no longer expose a rollback of that peer to a count in between, so the two could form a majority without acknowledged writes (I7).

**Cause.** To keep the reserve, the positions waited for the next commit, and such a follower makes almost none.

**Fix.** They are saved at every space level again. Test: `node.TestStoreWithALowReserveSavesItsPeersPositions`.

**Cost (open).** These commits, up to five a second while peers write, spend the reserve of a node that stays at zero free bytes (FUL-4).
`node.TestSavesOfPeerPositionsLeaveTheReserve` shows it, and is expected to fail. It replaces the 1,000 slow fences of
`TestFullFollowerTruncatesAfterManyFences`, with which that test failed in 3 of 42 runs after this fix.
A file that is overwritten in place would keep both promises, except on Btrfs. It needs a new stored format, and was not tried.
