# A recovery did not report lost import records

**Found by** an independent model tester of 27e3b82.

**How it showed.** 300 imported files were truncated, 250,000 key records followed, and the tables were lost. The recovery reported no missing key, and a rerun doubled the files.

**Cause.** Such old gaps counted only as far as the state's count of pinned keys exceeded the records found. That count omits restored keys and the later batches of a stream.

**Fix.** In a restored or recovered group, or one with a stream, every absent key counts as missing, which means expired or lost.

**Test.** `logmerge.TestOldGapIsReportedIfItMayHoldPinnedKeysThatTheStateDoesNotCount`.
