# `--before-offset` brought back replaced settings

**Found by** an independent model tester of the operator's tools, as a suspicion.

**How it showed.** After a recovery from lost stores, the group had the settings of that offset, among them a retention that `--keep-all` had replaced.

**Cause.** The merge ended at the offset. Later commands survived only if the copied state already covered them.

**Fix.** The merge reads on, and appends the last later command for the retention, each cursor, the epoch and the seal. Their offsets are clipped, as those of a state are.
A command that a leader may have overwritten needs `--accept-unverified`. Later truncations are still dropped, which loses nothing.

**Tests.** `logmerge.TestBeforeOffsetKeepsTheLaterSettingsThatTheStateLacks`, `sidelog.TestRecoveryBeforeOffsetKeepsTheLaterSettings`.
