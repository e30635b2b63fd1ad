# Deferred cursor moves spent the ballasts

**Found by** an independent model tester of the full-disk fixes.

**How it showed.** A follower at zero free bytes of 128 MiB deferred 60,000 cursor moves. After the other follower was killed, it stored them, spent its ballasts and stalled.
A truncation in a group without a backlog got 503 (FUL-4, I15).

**Cause.** `hasMissedMoreThanBallasts` assumed 32 bytes per entry. A fence took 48 bytes, and the move of a cursor with a name of 100 bytes took 260.
It also compared the backlog of each group with the room of the whole store.

**Fix.** The groups share a command room: three quarters of the free space and of the ballasts that commits use. Each missed command is charged its data and 32 bytes,
and a group starts only if its whole backlog is expected to fit. The quorum room would have been too small: at most a quarter of `ballast.start` at zero free bytes.

**Cost.** A backlog that needs the last quarter now stops its own group, as [larger ones](full-follower-missed-append.md) do.

**Test.** `node.TestDeferredCursorMovesStallNoOtherGroup`. Its first form missed the bug in 1 run of 13. It now takes the free space after each move, and failed 12 of 12 runs without the fix.
It runs with 120 moves for each group and with the first form's 300, and truncates every group after space has returned.
