# At zero free bytes, fences could stall a node

**Found by** `node.TestOnlyCursorMovesThatFreeSpaceUseTheLastReserve`, which failed once in 800 runs.

**How I measured it.** That rate is too low to debug. A copy of the test printed each node's ballasts 10 s after the first refused fence. A node
without `ballast.rewrite` is one step from the failure, and far more frequent. There were three causes, and I took each of the first two for the only one.

| Tree | Runs with a spent node |
|---|---|
| Before | 1 of 48 |
| The start creates `db/peer-positions` | 2 of 120 |
| And a follower delays uncommitted commands | 4 of 180 |
| And a borrowed ballast can be released | 0 of 180 |

The test itself then passed 810 of 810 runs, which alone would prove little at the former rate.

1. **No peer position file.** A periodic task created it, and the test fills the disks after 50 ms. A node without it committed five times a second.
   `TestFirstStartCreatesThePeerPositionFile`.
2. **The leader learns of a low reserve only from its next ping.** A follower that the quorum needed stored every fence until then. It now waits
   until the leader has repeated the entry twice, which takes longer than a ping. A cursor move that frees space takes that long too, about 0.6 s.
   `TestFencesBeforeTheNextPingLeaveTheReserveOfANeededFollower` failed 3 of 3 runs without this.
3. **A deadlock.** A trace of the file operations showed it: a rewrite renames `ballast.rewrite` to its new segment, writes 9 KiB of the 80,
   and then waits for its checkpoint, whose 700 bytes get no space. The quarter segment that the ballast has for that checkpoint was inside the borrowed file. The
   unwritten end of that file is now the last ballast that a commit or a checkpoint may release. `disk.TestWALUsesTheUnwrittenEndOfABorrowedBallast`.

## The same deadlock in a second rewrite

Only the last borrowed file could be released. A second rewrite borrows the victim, which may have no spare block, so its checkpoint could not reach the room in the first file.
That needs a spent `ballast.start` and a victim with under one block of garbage. A temporary test compacted 600 segments of 2.5 KiB in turn at zero free bytes: 3 of 8 runs
stalled for good, and 0 of 30 now that every borrowed file can be released. `disk.TestWALUsesTheFirstBorrowedBallastDuringASecondRewrite`.
