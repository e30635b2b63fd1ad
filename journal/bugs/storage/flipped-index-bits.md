# One flipped bit in each node's tables or MANIFEST lost every store (I13)

**Found** by the promise check ([promise-check](../../design/promise-check.md)), and listed again by a model reader of the history.

**Symptom.** With one flip in a Pebble table on each of three nodes, all three stores were lost, and only `recover --accept-data-loss` brought the records back.

**Cause.** These files are local, so no peer can repair them. A CRC can locate one altered byte, but alone it would also accept garbage far too often.

**Fix.** From format 4 on, each table and the synced part of each MANIFEST have a CRC-32C and an XXH3 in a file beside them. The CRC proposes bytes, and XXH3 confirms one.
A start corrects the MANIFEST, and the scrub corrects tables. If Pebble reports altered data before that, the node stops and checks all tables. If it has corrected one, it
starts again as the same store. Any other cause of a loss skips that step, because a correction cannot refute it.

Not built: a second copy or parity of each table. Either would also cover a whole bad block, but needs room on a full disk, and a repair on each read.

**Cost.** One small file and one sync for each table. A start reads the MANIFEST once more.

**Still open.** Two altered bytes in one file, or an unreadable block, lose the store as before, and so does damage to a table from before format 4.

**Tests.** `TestFlippedBitsInTablesOrManifestsOfAllNodesLoseNoStore`, `TestExactlyOneAlteredByteOfATableIsCorrected`, `TestScrubCorrectsATable`.
