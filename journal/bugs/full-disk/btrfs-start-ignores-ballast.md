# A start on a full Btrfs could fail although the ballasts had space

**Found by** an independent model tester of full disks.

**How it showed.** After a kill, 5 of 40 starts exited with `sync frame N: no space left on device` (FUL-6).

**Cause.** The replay writes the last frame again. On Btrfs that needs space, and the file was opened without the wrapper that releases ballasts.

**Fix.** It is opened as a segment of commits, which has that wrapper.

**Test.** `logstore.TestStartReleasesABallastToWriteTheLastFrameAgain`.
