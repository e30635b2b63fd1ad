# Lost requests of a removal's check delayed a group's repair

**Found by** `control.TestConvergesAfterRandomFaults`, which failed in 2 of 180 runs, and in none of 350 at 9e0eb49.

**How it showed.** With 15% of the requests and answers lost, a group kept four voters for so long that a further failure took its majority, or that it missed the test's deadline.

**Cause.** A lost request failed the whole round of checks before a voter's removal, and the delay between rounds doubles up to a minute. The group took no other step meanwhile.

**Fix.** A round repeats up to ten lost requests.

**Test.** `control.TestLostCheckRequestsDoNotDelayARemoval`.
