# A slow leader stayed because its followers had stalled once

- **Found by** an independent model tester of the fix for slow disks. It was a regression of 7d4c629.
- **Showed:** all disks stalled once, and then only the leader's syncs took 4 s. Appends got 503 for 29 s, and for good if the followers stalled every 20 s.
- **Cause:** one stall in the last 30 s made a successor count as equally slow.
- **Fix:** it no longer does once the leader has stalled twice since.
- **Test:** `TestLeaderThatKeepsStallingAloneHandsOver`.
