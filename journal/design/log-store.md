# Log store: what is written for each append

## Problem

The size must equal a recount after any crash, and the small-write path must write as few Pebble keys as possible: a
memtable insert is the largest fixed cost of an entry.

## Options

| Option | Keys per append | Verdict |
|---|---|---|
| Entry, hard state, size counter, applied state, producer row | 5 | The obvious design. Not built. |
| Running totals in the entry; hard state on every commit change | 2 or 3 | Not built. |
| Running totals and a commit hint in the entry; a checkpoint every 256 entries | 1 | Chosen |

These were decided by counting, not by measurement.

- The last index and the size come from the last entry, which recovery finds with one seek per group.
- A commit index alone is never written. The hint inside each entry matters for safety in one case: Raft assumes that
  a replica which holds a second configuration change knows that the first is committed. The entry of the second
  carries that commit index in the same batch.
- Producers live in memory and in the checkpoint. A restart applies at most 256 entries per group, and the 10 s sweep
  checkpoints groups that went quiet.
- Idempotency keys are rows, since their number is not bounded by memory. Pruning them is local and need not be
  deterministic, because only a leader consults them and any superset of the promised keys is correct.

## What `inline_bytes` counts

Counting encoded entries would leave a few dozen bytes after "truncate everything" (the truncate command itself), and
would depend on how concurrent appends happened to be merged. It counts record data and metadata instead. A truncation
inside an entry stores the bytes that it skipped, so the figure is exact to the record.

## Deleting entries

Every range deletion invalidates the memtable's fragmented tombstones, which each following iterator rebuilds. With
thousands of groups truncating every second that is quadratic. Runs of up to 256 entries are deleted key by key.
