# One hung read blocked a node's status and its exit

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** the lookup of a cursor's lag hung. 40 s later `status` said that the node "did not answer in time". 65 s after SIGTERM the process still ran.
- **Cause:** `LocateRecord` had no stall timeout, and its caller held `cursorMeter.lock`. `Node.Close` waits for all reads before it closes the store.
- **Fix:** `LocateRecord` leaves a hung read after 6 s, and fails at once while a read is stalled, so that periodic lookups do not take all read slots.
  The lag is then estimated. On real processes the node answers `status` again.
- **Fix of the stop:** `server.Run` returns an error 40 s after a signal or a failure, and the process exits with the store open, as after a kill.
  The bound is there and not in `Node.Close`, because the gRPC server and placement can wait for the disk too. A failed node had the same hang, with `/healthz` at 200.
  A store that is found lost gets no such bound without a signal: it is marked only after it has closed. A read that is uninterruptible in the kernel still delays the exit.
- **Tests:** `TestHungRecordLookupEnds`. `TestNodeWithAHungReadExits`, on real processes, replaces the expected failure `TestNodeWithAHungReadStops`, which called `Node.Close`.
