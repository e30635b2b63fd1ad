# Small appends waited behind sideloaded ones

**Found by** an independent model tester of the clients.

**How it showed.** With syncs of 0.7 s in `side/`, and 128 records of 1 MiB in flight over `AppendStream`, one-byte appends to another group took a median of 2.6 s.

**Cause.** A sideloaded append held its bytes of the node's FIFO semaphore `appendBytes` throughout its transfer, and small appends queued there behind further ones.

**Fix.** A sideloaded append first waits for a second semaphore, of half the share, or less if the largest inline batch would not fit beside it. It still counts
against `appendBytes`, so the budget is unchanged. The cost is that such appends have 32 MiB in flight instead of 64 MiB, and 4 MiB instead of 16 MiB at the
smallest budget. `Upload` is not affected. A stream is read in order, so a small append still waits behind an unadmitted large one of its own stream.

**Tests.** `TestSmallAppendsDoNotWaitBehindSideloadedAppends`.
