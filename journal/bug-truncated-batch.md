# Truncated records stayed on disk while their batch had a retained one

**Found** by an independent model tester of storage. 320 groups got one batch of 1 MB each, and were truncated to its last record. 318 MiB stayed beside 320,000 live bytes.

**Cause.** A truncation drops whole entries. It subtracts the skipped records of the first retained entry from the size, but the segment kept that entry.

**Fix.** Once cluster version 4 is active and such bytes exceed 64 MiB on a node (less on a small disk) and 1/32 of its segments, the node replaces each first entry with a copy without
those records' frames. It uses the write path of a repair. Each batch of the copy says how many records and bytes it lacks, so it changes the state and the totals as the original did.

Entries of one index and term are therefore no longer identical, and each reader needed a rule:

| Reader | Rule |
|---|---|
| A follower that gets the copy before the truncation | A read of a trimmed record fails as a missing entry, and is retried. |
| Sizes inside the entry | They start from the trimmed bytes. Until the truncation reaches such a follower, `verify` compares neither its size nor its hash. |
| `verify` | Each replica hashes its first entry as if trimmed to its first offset. Only hashes with one first offset are compared. |
| `recover` | A trimmed entry counts as its truncation. |

Zeroing the records instead would have kept all sizes, and was not built: a missed rule would then serve wrong bytes.

A review of the first version found four faults before it was merged:

- `verify` skipped the first entry of every truncated log, so a divergence there went unnoticed.
- `verify` reported drift on a replica that had the copy before the truncation.
- One pass wrote all copies, up to seven times what it frees, before any original was freed. A pass now takes a quarter of the available space at most, and no ballast.
- The age of a cursor's backlog used the time of a restore instead of the record's.

**Limits.** Nothing is trimmed at zero available bytes, nor an entry of format 1. An entry that a repair restores untrimmed waits for the next truncation or start.

**Cost.** One copy of the retained part, and a scan of the logs' states every 4 s. Up to 4 KiB or an eighth of each first entry may stay.

**Tests.** `TestTruncatedRecordsOfARetainedBatchAreFreed`, `TestMergeTruncatesBeforeTheRetainedRecordsOfATrimmedEntry`, `logstore/trim_test.go` and `node/trim_test.go`.
