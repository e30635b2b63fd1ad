# A recovery dropped intact data whose read failed with ENOMEM

**Found by** an independent model tester of backups, in two cases.

**How it showed.** With `ENOMEM` injected into `pread64`, `recover group` kept none of a lost store's 5 records and exited with 0.
With `--fill-lost` it replaced an intact sideloaded record with an empty one.

**Cause.** [The fix for entries](../storage/emfile-counts-as-entry-damage.md) missed the readers of lost stores and of unreferenced side files, which took every failed read for damage.

**Fix.** `disk.IsResourceExhausted` now fails `readUncheckedChunk`, `Salvage.readEntry` and the scan of a lost store. One wrapper, `disk.ScannedFile`, covers its segments, WALs and tables.
A failed scan is not cached, so the command can be repeated. Other read errors still count as damage, so that a bad disk cannot block a recovery.

**The same mistake,** found by reading. Each of these now fails instead:

- The check for unindexed survivors at a start, which only the tail file of format 4 backs up.
- The search for an altered byte of a table, after which the store was marked lost. The node now opens it again.
- The read of the stamp file of cluster version 1, which counted as missing.
- The listing of a backup of format 1, which omitted a group whose `stat` failed.

A start still marks a side file damaged if its `stat` fails, and replays an unreadable frame from its summary. Neither removes acknowledged data.

**Tests.** `copies_resource_test.go` and `start_resource_test.go` in `internal/node`, `TestReadWithoutResourcesDoesNotFreeSurvivors` and `TestFailedStatOmitsNoGroupOfFormat1`.
