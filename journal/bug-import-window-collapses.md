# Unavailable groups made an import almost stop for its healthy groups

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** 5 nodes at 30 Mbit/s, 60 groups, files of 300 KiB, and stalled side writes on two nodes. In 4 of 5 runs the 36 healthy groups saved
  at most 12 files in their worst 10 s, against 58 to 72 before 717d147.
- **Cause:** `recordFailure` took each slow failure for congestion while the import saved under 64 KiB/s for each slot.
- **First fix:** a failure is ignored if an upload that started at least 3 s after it has been saved. That established no gain: the worst 10 s of four runs had 6, 20, 62 and 68 files.
  A trace showed why. The stalled nodes hand over their leaderships within 4 s of the start, and those redirects and abandoned attempts reduced the window.
- **Fix:** only a failure that a slow link can cause counts: a lost connection before the file is staged, a node's timeout while it waits for the bytes,
  a broken append stream, or a leader that answers no ping. A refusal or a change of leader does not.
- **Result:** in alternating runs on a busy machine the window was reduced in 4 of 4 runs before, and in 0 of 3 after. They saved 1164, 904, 924 and 1091 files against 1329, 1009 and 976,
  with 61, 37, 38 and 61 against 89, 52 and 29 in the worst 10 s. So a gain in speed is not established, and the window is not the only cause of slow intervals.
  The import at 2 Mbit/s takes 324 s, against 314 s.
- **Equal evidence:** a node that dies or pauses during a transfer gives the client the same silence or lost connection as a link that drops its packets, so that still counts.
- **Tests:** `TestImportKeepsItsSlotsAfterRefusals`, `TestImportSendsFewerFilesAfterTimeouts` and `TestCongestionWindow*`.
