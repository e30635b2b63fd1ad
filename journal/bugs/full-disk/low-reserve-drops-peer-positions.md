# A store with a low reserve did not save its peers' positions

**Found** as a lead in a model review of 4b2d828, which caused it.

**How it showed.** In a test, a full follower had seen sync count 1,510 of a peer, and knew only 142 after a crash.
It could then no longer expose a rollback of that peer to a count in between, so the two could form a majority without acknowledged writes (I7).

**Cause.** To keep the reserve, the positions waited for the next commit, and such a follower makes almost none.

**Fix.** They are saved at every space level again. Test: `node.TestStoreWithALowReserveSavesItsPeersPositions`.

## Its cost: the saves spent the reserve

**How it showed.** These commits, up to five a second while peers write, spent the reserve of a node that stayed at zero free bytes (FUL-4).

**Fix.** From format 4 on, an exhausted store overwrites `db/peer-positions` instead, as often and with a sync each time. So does the save of a peer's new boot ID.
The file has the layout of `log-tail`, and is created while there is room. A start takes the later position of each peer, and its first commit saves them.
It fails while a read error can hide the last record. Above 681 peers, and before format 4, the store still commits.

**Open.** Creating the file on a full disk spent a small reserve, so it needs 512 KiB of free space or ballasts. Without it, the commits still spend the reserve.
`node.TestDiskThatFillsBeforeTheReserveFilesExist` is expected to fail.

**Tests.** `node.TestSavesOfPeerPositionsLeaveTheReserve`, `TestRestartsOfAPeerLeaveTheReserve`, `TestStartFailsWhileThePeerPositionsAreUnreadable`.
