# A recovery dropped intact data whose read failed with ENOMEM

**Found by** an independent model tester of backups, in two cases.

**How it showed.** With `ENOMEM` injected into `pread64`, `recover group` kept none of a lost store's 5 records and exited with 0.
With `--fill-lost` it replaced an intact sideloaded record with an empty one.

**Cause.** [The fix for entries](bug-emfile-counts-as-entry-damage.md) missed the readers of lost stores and of unreferenced side files, which took every failed read for damage.

**Fix.** `disk.IsResourceExhausted` now fails `readUncheckedChunk`, `Salvage.readEntry` and the scan of a lost store. One wrapper, `scannedFile`, covers its segments, WALs and tables.
A failed scan is not cached, so the command can be repeated. Other read errors still count as damage, so that a bad disk cannot block a recovery.

**Tests.** `internal/node/copies_resource_test.go`.
