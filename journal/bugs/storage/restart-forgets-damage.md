# A restart forgot known damage

**Found by** reading, and shown by an independent model tester. Two replicas had detected a damaged record while the third was down. After
their restart they counted as healthy, repaired nothing, and `safe-to-stop` approved the node with the only intact copy.

**Cause.** The lists of damaged entries and side files were kept in memory only.

**Fix.** A node stores the IDs of the affected groups before it reports them, and every second. After a start, each of these replicas counts as
damaged until it has been read whole, which lists its damage again. One list covers entries and side files, and cannot become outdated.

**Cost.** A start rereads the damaged replicas in the background. The list needs format 4.

**Test.** `TestKnownDamageOutlastsARestart`.
