# A blocked learner was never replaced, and delayed other repairs

- **Found by** an independent model tester of the core.
- **Showed:** with one cut link between a leader and its new learner, or hung syncs there, a group kept two copies beside empty nodes. Above 512 MiB it also kept other groups off that node,
  as did a group with a record without an intact copy.
- **Cause:** a learner was replaced only by its store's own reports. Every refused promotion counted as progress, and kept the store's copy budget.
- **Fix:** a group that lacks a voter replaces a learner that its leader has seen unreachable or stalled for 30 s. Such a copy releases the budget, and so does one whose live voters are all damaged.
- **Rejected:** a timeout without progress, which would restart the copies that wait for bandwidth during a large repair.
- **Tests:** `TestRepairReplacesALearnerThatItsLeaderCannotFill`, `TestBlockedCopyOfALargeGroupDelaysNoOtherGroup`.

An independent model tester of this fix found that a learner over its quota stayed too. Its leader reports `PROBLEM_DISK_FULL`, which now counts as blocked.
