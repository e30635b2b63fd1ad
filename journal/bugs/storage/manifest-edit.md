# A lost MANIFEST edit went undetected after a rotation (I7)

**Found** by a review of [altered-manifest](../../design/altered-manifest.md), which left it open; a model reader of the history listed it again.

**Symptom.** A compaction rotates the MANIFEST, and the edit of the next flush is later cut off or altered in its header. Pebble opens without that
flush and replays the later WALs, so the sync position is current and the commits in between are missing. The test showed a missing key.

**Cause.** The check inferred the MANIFEST's end from sequence numbers. The first edit of such a MANIFEST already counts the batches of the next flush.

**Fix.** After each sync of a MANIFEST, and before Pebble acts on the edit, an empty file is renamed to `length.<MANIFEST>.<bytes>.<checksums>` and the directory is synced.
A start whose valid edits end earlier finds the store lost. The file waits for format 4, and the inference remains until the first edit in that format.

One file of slots, as for the segment log, was not built. On a full disk a new MANIFEST stays in memory, and a record on the disk would be ahead of it.
A name that belongs to one MANIFEST moves to the disk with it.

**Cost.** One rename and one directory sync for each flush and compaction. An altered last edit now loses the store even if its WAL still exists.
If the length file is deleted too, only the inference applies.

**Tests.** `TestLostEditAfterAManifestRotationIsDamage`, `TestManifestShorterThanItsSyncedLengthIsDamage`.
