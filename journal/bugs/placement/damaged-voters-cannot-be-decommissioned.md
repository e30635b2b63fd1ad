# Three nodes with damaged tables could not be decommissioned

**Found by** an independent model reviewer of the [fix for damaged tables](../health/damaged-table-counts-as-healthy.md), which caused it.
Each of three nodes had a zeroed block. Three new nodes joined, and the old ones were decommissioned. Every group stayed at three
damaged voters and one new one.

**Cause.** A move added no further member while a surplus voter's removal waited for an intact majority of the others. A table is
never repaired, so only further members could supply that majority.

**Fix.** While damage alone rules out that majority, the move adds and promotes the target's other stores. The check is unchanged.

**Cost.** Such a group has up to twice its number of voters during the move. If all its voters are damaged, none leaves until all are
being decommissioned.

**Test.** `TestVotersThatAreAllDamagedCanBeDecommissioned`.
