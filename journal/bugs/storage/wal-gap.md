# Three faults at the WALs of a start on a full disk (I7)

**Found** by independent model testers, as leads from reading; the third while fixing the first. Each test failed before its fix.

Such a start keeps all earlier WALs, and they are the only durable copy of their batches.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| With a missing or emptied middle WAL, the store opened without its batches and with a current sync position. | Only the first WAL was compared with the MANIFEST. | Each WAL must continue the sequence numbers of its predecessor. | `TestMissingOrEmptyMiddleWALIsDamage` |
| One flipped bit in the last WAL failed every start, so the store was never replaced. | Pebble wraps the error for a single bit, and `record.IsInvalidRecord` does not unwrap it. | One function that unwraps serves both callers. | `TestStartOnFullDiskLeavesAFlippedBitOfTheLastWALToPebble` |
| An intact store was declared lost at its second start. | A power loss had emptied the first WAL, whose batches a compaction's edit had counted. The next WAL began after that edit's number. | A WAL that has a predecessor may begin exactly there. | `TestWALAfterUnsyncedBatchesThatAnEditCountedIsNoDamage` |

**Limit.** That exception hides a gap if the MANIFEST's last edit was written exactly between the last lost batch and the next WAL's first, before their flush.
It cannot hide a WAL that was written after a start on a full disk, whose batches all follow that edit.

**Cost.** A start reads every unflushed WAL but the last twice.
