# A fallback kept a deposed leader's overwritten record as verified

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** A deposed leader returned with an uncommitted record at an offset that the next leader had used. After the loss of the recovered group,
`recover group` served that record without `unverified_offsets`.

**Cause.** The comparison of a returning replica ignores the tail of an earlier term, and the fallback took that comparison as proof of equal records.

**Fix.** Unless the copy ends in the last term of the kept log, its records from its own committed offset on are unverified.

**Cost.** A correct uncommitted tail of another term needs `--accept-unverified` too.

**Tests.** `TestOnlyACopyWithTheKeptLastTermHasNoOverwrittenEntries` and `TestRecoveryKeepsRecordsFromTheDivergenceOffsetOnlyAsUnverified`.
