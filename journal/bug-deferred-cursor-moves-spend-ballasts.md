# Deferred cursor moves spend the ballasts (open)

**Found by** an independent model tester of the full-disk fixes.

**How it shows.** A follower at zero free bytes of 128 MiB defers 60,000 cursor moves. After the other follower is killed, it stores them, spends its ballasts and stalls.
A truncation in a group without a backlog gets 503 (FUL-4, I15).

**Cause.** `hasMissedMoreThanBallasts` assumes 32 bytes per entry, which is less than a cursor move. It also compares the backlog of each group with the room of the whole store.

**No fix was tried.** Charging these commands to the quorum room would bound them. That room is at most a quarter of `ballast.start` at zero free bytes,
so backlogs that now fit the ballasts would stop their groups. They need a larger budget that the groups share.

**Test.** `node.TestDeferredCursorMovesStallNoOtherGroup`, expected to fail.
