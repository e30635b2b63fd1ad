# Under a quota, `status` called working groups unavailable

- **Found by** an independent model tester of the disk-health fixes.
- **Showed:** side writes got ENOSPC despite free space on 2 or 3 of 3 nodes. `status` said CRITICAL and "has a stalled disk", although small appends and leader reads passed. A regression of 0bdc92d.
- **Cause:** the quota set `PayloadsFail`. `GetStore` folds that into `Stalled`, which the verdict counts as a voter that stores nothing.
- **Fix:** a store over its quota reports `SpaceImportsRefused` in its pings instead, as a full one does, and stays evidence for the degradation detector.
  On real processes the verdict is WARNING, and a leader under a quota still hands over: the third upload passes.
- **Rejected:** evidence for the detector alone, because it marks no node while symptoms are widespread. No test shows a refused upload with that variant.
- **Same verdict** for side writes that get another error, or stall. A leader now reports `PROBLEM_PAYLOADS_FAIL` for such a voter while it keeps up.
  That voter is unhealthy, and counts as storing. One that lags behind a payload still has `PROBLEM_DISK_STALLED`. Handovers use `StoreStatus.Stalled` as before.
- **Tests:** `TestQuotaOnAllNodesLeavesGroupAvailable`, `TestManyLeadersOverQuotaHandOver`, `TestFailedSideWritesOnAllNodesLeaveGroupAvailable`, `TestMajorityThatLacksAPayloadMakesGroupUnavailable`.
