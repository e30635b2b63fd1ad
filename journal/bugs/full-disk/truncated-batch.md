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

An independent model reviewer of the storage fixes then found that a node above `--max-disk` never trimmed, because a quarter of zero available bytes fits no copy.
With 60,000 live bytes in over 50 MiB of segments, every append got 507. A larger share would not do: copies from many segments can spend the ballast and free none of them.
While its space is critical, a node now trims the entries of one segment, rewrites and frees that segment, and then takes the next. Those copies are smaller than
the segment's plain rewrite, so they may use its reserve (I15). `TestTrimNeedsNoAvailableSpace` shows it above the cap and on a full file system.

**Limits.** An entry of format 1 is not trimmed. A full node skips the segment that it still writes, and those that would shrink by 1/32 or less. An entry that a repair restores untrimmed waits for the next truncation or start.

**Cost.** One copy of the retained part, on a full node also of its segment, and a scan of the logs' states every 4 s. Up to 4 KiB or an eighth of each first entry may stay.

**Tests.** `TestTruncatedRecordsOfARetainedBatchAreFreed`, `TestMergeTruncatesBeforeTheRetainedRecordsOfATrimmedEntry`, `logstore/trim_test.go` and `node/trim_test.go`.
