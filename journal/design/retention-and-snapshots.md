# What retention may drop, and what a size counts

## Application snapshots (H1, H2)

**Problem.** A snapshot is usable only while the log starts at or below its `covers_before`. `drop_oldest` and `max_age` passed
that offset like any other, so a snapshot could be gone a second after its acknowledgement. One that covered too little was
acknowledged and ignored.

| Option | Verdict |
|---|---|
| Refuse a snapshot that does not fit | Not enough: one that just fits is dropped by the next append, and under `max_age` by the expiry of the oldest record that it needs. |
| Never pass the latest snapshot | Rejected: if the application stops taking snapshots, `max_age` stops deleting, and `drop_oldest` must either fill the disk or refuse appends. Both policies were chosen, and documented, as hard bounds. |
| Keep it for one whole window of the policy | Chosen: until it is itself older than `max_age`, or the records after it exceed `max_bytes`. The log stays within twice the limit plus the snapshot. The leader logs a warning when it drops one. |

The sequencer lets a policy pass a snapshot only together with the snapshot's record. That closes a race: a forced truncation that
was planned before a snapshot arrived. A snapshot that cannot become the latest is refused, except in a restore.

Tests: `node.TestDropOldestKeepsSnapshotUntilLaterRecordsExceedLimit`, `node.TestMaxAgeKeepsSnapshotUntilItsRecordExpires`,
`node.TestPolicyTruncationKeepsSnapshotAppendedAfterItsPlan`, `node.TestSnapshotThatCannotBecomeLatestIsRefused`.

## Coalescing (H2)

Of 10,000 lines of 99 bytes, a 64 KiB `drop_oldest` group refused 7,478. One record over `--max-record` failed 514 neighbours, and
a group near `max_bytes` refused 91 appends that fitted (`client.TestCoalescingNeverCausesRefusal`).

Letting the server accept a part of a batch would need the accepted count in the producer table, and so a new format. Instead the
client halves a refused batch and gives the whole queue new sequences. `Error.available_bytes` ends the halving once no record
fits, so a full log costs one round trip per batch instead of two per record. A batch whose earlier attempt had an unknown outcome
cannot be split, because that attempt may still arrive; its calls end as `unknown`.

`drop_oldest` also dropped whole entries, so one more byte could remove a full window that happened to share an entry. It now
drops records (`node.TestDropOldestKeepsNewestRecordsOfAnEntry`).

## Sizes (F5)

A status took its offsets from the applied position and its size from the last stored entry. Both now come from the applied
position, and the difference is in `uncommitted_*` (`node.TestStatusSizesCoverExactlyItsOffsets`). `drop_oldest` was triggered by the
stored size, and then dropped 9 committed records that fitted (`node.TestDropOldestIgnoresUncommittedBytes`). The simulation,
`chaos` and `promises` now compare every status, also under load, with the records at its offsets.
