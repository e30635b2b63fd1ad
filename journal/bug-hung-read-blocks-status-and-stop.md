# One hung read blocked a node's status, and blocks its stop

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** the lookup of a cursor's lag hung. 40 s later `status` said that the node "did not answer in time". 65 s after SIGTERM the process still ran.
- **Cause:** `LocateRecord` had no stall timeout, and its caller held `cursorMeter.lock`. `Node.Close` waits for all reads before it closes the store.
- **Fix:** `LocateRecord` leaves a hung read after 6 s, and fails at once while a read is stalled, so that periodic lookups do not take all read slots.
  The lag is then estimated. On real processes the node answers `status` again.
- **Open:** the stop. The store cannot close under a running read, so `Close` would have to skip that, keep the directory's lock, and still mark a lost store.
  That was not attempted. A read that is uninterruptible in the kernel would block the exit anyway.
- **Tests:** `TestHungRecordLookupEnds`. `TestNodeWithAHungReadStops` is expected to fail.
