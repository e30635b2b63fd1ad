# Downloads that waited for a hung node blocked their entry node's own reads

**Found by** an independent model tester of node health. It is a regression of 7ca1fed.

**How it showed.** A node forwarded 100 `ReadRecord` calls to a leader whose side reads hung. A read of a group that the node itself led took 19.8 s. It now takes 0.1 s.

**Cause.** Each download reserves 3 MiB of `responses` before its source answers, so calls that received nothing held the whole pool.

**Fix.** Until their first message, an entry node's downloads hold at most 12 of the 19 units that bulk responses can have. Waiting for the source's
header before reserving would bring back [the evictions](forwarded-downloads-overloaded.md).

**Limits, by reading.** With several hung sources, other forwarded downloads still wait until the hung ones fail after 20 s.
So do bulk reads if other pools, such as those of tails, have borrowed the remaining units.

**Test.** `TestDownloadsFromAHungLeaderBlockNoLocalRead`.

**Downloads from other nodes.** The same tester then saw one wait 20 s behind the hung ones. One source now has at most three quarters of the pending downloads, which that test checks too. Its other groups wait behind them.
