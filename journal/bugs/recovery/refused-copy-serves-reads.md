# The copy of a refused recovery served its unverified records

**Found by** an independent model reviewer of recovery fixes, on real processes.

**How it showed.** While `recover group` was refused for unverified records of a replaced group, leader reads returned those records.

**Cause.** The refusal followed the start of the copy, which answers to the group's name until its removal.

**Fix.** A fallback makes a preview first, and refuses from that.

**Cost.** A fallback reads its source twice.

**Limit.** From reading, not shown: an unfenced source that grows after the preview is still refused only after the copy's start.

**Tests.** `TestRecoveryKeepsRecordsFromTheDivergenceOffsetOnlyAsUnverified`.
