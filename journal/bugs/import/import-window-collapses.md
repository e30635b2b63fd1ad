# Unavailable groups made an import almost stop for its healthy groups

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** 5 nodes at 30 Mbit/s, 60 groups, files of 300 KiB, and stalled side writes on two nodes. In 4 of 5 runs the 36 healthy groups saved
  at most 12 files in their worst 10 s, against 58 to 72 before 717d147.
- **Cause:** `recordFailure` took each slow failure for congestion while the import saved under 64 KiB/s for each slot.
- **Partial fix:** a failure is ignored if an upload that started at least 3 s after it has been saved. On real processes four runs saved 792, 923, 1068 and 1108 files in 120 s,
  with 6, 20, 62 and 68 in the worst 10 s. One run before it saved 787 and 0, so the gain is not established. The import at 2 Mbit/s still finishes, in 323 s.
- **Open:** without such an upload, a node's refusal still reduces the window. The client would have to tell it from a timeout of the link, which has the same code.
  583c209 did so, and was reverted: a slow link between nodes also reaches the client as a refusal. An independent model tester found that an import
  over such links at 1 Mbit/s then saved no file in 420 s, against 25 before. No gain in the other case was established either.
- **Tests:** `TestCongestionWindowIgnoresFailureAfterALaterUploadIsSaved`. `TestCongestionWindowIgnoresRefusalOfAStalledNode` is expected to fail.
