# The rerun of an interrupted fallback was refused for a record that every recovery had kept

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** The first copy of a fallback was lost. The rerun from an identical replica demanded `--accept-unverified` for the last record.

**Cause.** The fallback lowered the source's intact offset to the copy's committed offset, which lags after a kill.

**Fix.** It lowers it only to the first unverified offset, which depends on the committed offset [only for another last term](fallback-keeps-overwritten-record.md).

**Tests.** `TestRecoveryFromAReplacedGroupCoversItsVerifiedUncommittedRecords`.
