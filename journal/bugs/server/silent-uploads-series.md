# Small uploads made each round of silent large ones delay the others again

**Found by** a failure of `TestManySilentUploadsDelayAnotherOnceOnASaturatedNetwork`. It also exceeds its limit at 9e0eb49, in 1 of 700 runs.

**How it showed.** On a saturated network, a large upload behind clients that send nothing waited one second for every five of them, instead of once.

**Cause.** One flag marked a series of silent uploads, and the first chunk of any upload cleared it. Small uploads have their own admission
queue, so they kept starting while the series was still in the queue of the large ones.

**Fix.** Each queue has its own flag.

**Test.** `transfer.TestSmallUploadsDoNotEndASeriesOfSilentLargeOnes` failed in 40 of 40 runs without the fix, and in none of 200 with it.
