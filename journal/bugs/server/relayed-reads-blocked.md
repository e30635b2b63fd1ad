# Beside many idle tails, one relayed download blocked all other relayed reads

**Found by** an independent model tester of 67b4c4e, of which it is a regression.

**How it showed.** The relay had 750 idle HTTP tails at `--memory 512MiB`, and one download ran through it at 1 MiB/s. A `ReadRecord` of 10 bytes had no answer
after 20 s. It now takes 0.01 s.

**Cause.** Tails may borrow more than the three quarters of the ledger at which bulk callers stop, so a pool then has only its reserve.
`relayed_responses` had none, and `forwarded_responses` one unit. Before, their calls had used the four units of `responses`.

**Fix.** The three pools share those four units. Each keeps its own queue and always serves one caller, so nodes still cannot wait for each other.
Bulk callers of each hop's pool stop at 16 units, as the ledger made them before. Separate reserves of four units would have taken 8 of the 20 units that tails borrow from.

**Cost.** While the ledger is full, the downloads of one hop can occupy the reserve of all three, as before 67b4c4e.

**Tests.** `TestIdleTailsLeaveEachHopRoomForADownloadAndAPage`, `TestSharedReserveIsCountedOnce`.
