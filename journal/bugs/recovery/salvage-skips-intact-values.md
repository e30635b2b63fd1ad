# A recovery from lost stores skipped intact entries

**Found by** a review of the manual, which admitted it for entries of format 1. It also cost keys and states of any format.

**How it showed.** A damaged footer or index lost a whole Pebble table, two damaged blocks lost all between them, and a damaged WAL record lost
the rest of its file.

**Cause.** The salvage used Pebble's readers, which stop there.

**Fix.** After damage it reads a table's data blocks by themselves: a block ends at the first matching CRC. It reads a WAL chunk by chunk,
and resumes by the damaged chunk's length or at the next 32 KiB block. Searching for a chunk was rejected, because a user's record may hold one.
Finding the next block without an index would take quadratic time, so a table with both kinds of damage ends at its first damaged block.

**Tests.** `TestSalvageReadsAWALPastItsDamagedRecords`, `TestSalvageReadsATableWithoutItsFooter` and `TestSalvageReadsTheBlocksBetweenDamagedOnes` in
`internal/storage/logstore`.
