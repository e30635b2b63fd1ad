# Recycling overwrote a segment that had a second hard link

**Found by** an independent model tester of full disks.

**How it showed.** After `cp -al` of a stopped node's directory, a truncation and appends changed a segment of the copy (SF-7).

**Cause.** `createSegment` did not check the link count. Nor does Pebble when it recycles a WAL.

**Fix.** At the moment of reuse, such a file is unlinked and a new one is created. An unknown link count, as in memory, still allows reuse.

**Tests.** `segmentlog.TestRecyclingLeavesAHardLinkedSegmentUnchanged`, `disk.TestRecyclingLeavesAHardLinkedWALUnchanged`.
