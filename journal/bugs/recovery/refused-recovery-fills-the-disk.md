# A refused copy stalled a full survivor, so that no group was recovered

**Found by** an independent model tester of the operator's tools.

**How it showed.** Another program had filled the only survivor's volume. `recover group --all` used up its ballast, and then timed out on its pending writes.

**Cause.** The copy checked the space only once 4 MiB were pending. The write that removed the refused copy still held those entries, for each of 16 groups.

**Fix.** The copy checks the space before its first entry, and the removal of a failed copy omits the pending entries and keys.

**Tests.** `node.TestRefusedCloneWritesNoEntryToAFullDisk` and `logstore.TestAbandonedCopyOmitsItsPendingEntries`.
