# Damage in the main store stays local (issue 16, I13; P1 to P3, P5 b and c)

## Problem

At e5d310c every failed checksum was `ErrDamaged`, which discards the store. One flipped bit on each of three nodes lost a
cluster (P1). A rewrite stopped at the first invalid frame, even if only dropped bytes were altered (P2), and retried an
unreadable victim for ever (P3). The store promises two things to Raft: its votes, and where its logs end. Neither is in an
entry's bytes: the index has the indexes, and `LogState.term_starts` the terms.

## Repair write

| Option | Result |
|---|---|
| Overwrite the entry in its segment | Not built. It cannot serve a missing segment, a torn write would endanger the acknowledged neighbours in the page, and the stored commit hint makes the size differ between replicas. |
| A new frame operation through the committer | Not built. It is a new format, and the layers hold one contiguous run for each group. |
| A rewrite with another source: write a `.data` segment, then change the row | Chosen. No new format, and the crash argument is the rewrite's. |

The term check and the damaged location come from one snapshot, and the row changes only if it still holds that location.
So an overwrite either hides the row or has replaced it. Intact entries are never replaced. Repairs append to one segment,
because a bad segment can hold entries of 20,000 groups. The peer sends the totals too: computing them from the predecessor
would let one entry without any copy block the repair of all that follow.

## Rewrites

My first plan copied a damaged entry as an invalid placeholder, to free its victim. That turns a temporary EIO on all nodes
into a permanent loss. A damaged entry now keeps its location and its victim, which costs up to 32 MiB until it is repaired or
truncated. The victim is retried after 1, 2, 4... minutes. The scan of a victim's frames is only a hint: if the rows that it
leads to do not add up to the live bytes, the whole index is scanned.

## Replay

In format 2 a frame's batch and drops share one checksum with its entries. "An entry's CRC fails, so trust the rest" is
unsound: one bad sector can cover an entry and a vote.

| Option | Survives | Cost |
|---|---|---|
| A checksum of its own for the batch and the operations (not built) | Altered records, but no bad page: most frames are one page | 8 bytes and a list of the operations |
| Each frame repeats its predecessor's operations and batch (chosen, format 3) | The loss of any frame that has a successor, even of its file | Below. Batches are written twice. |
| Locate one altered byte by the entry's CRC, and confirm with the frame's XXH3 (chosen too) | One byte in each entry's value, also in format 2 and in the last frame | None until a checksum fails |

`BenchmarkCommit`, entries of 300 B, no I/O, three alternating runs on a machine with a load of 18 to 34:

| | ns per entry | Bytes per entry |
|---|---|---|
| e5d310c | 198, 198, 204 | 333.6 |
| With the validation of commits | 351, 362, 232 | 333.6 |
| With summaries too | 289, 300, 354 | 344.9 |

The noise hides the split between the two. Together they cost about 100 ns, or 0.5% of a core at 50,000 entries/s.

The test that alters every byte found a bug in my correction: it decoded the operations before it corrected them, so an altered
group ID gave a shorter log. They are decoded again now.

An unreadable page at the position of the next frame may hide acknowledged frames. Taking it for the end could make a
shorter log vote, and losing the store would let a temporary EIO on all nodes lose the cluster. The start fails instead. A clean
stop ends the segment with a checkpoint, so this needs a crash too.

## The last frame

An empty frame follows after 100 to 200 ms without a commit. It doubles the syncs of a node with under 10 commits a second,
and costs a busy one nothing. Accepting a last frame with bad entries was rejected: after a power loss on all nodes, a torn
entry that was never acknowledged would have no intact copy, and would stop its group.

## Totals of a damaged entry

In order: `Checkpoint.applied` (format 3), the next entry minus its own size, or else a lower bound with `HasLastTotals` false.
Writing the totals with each append would add a Pebble key to every commit.

## The index

A read that meets a bad Pebble block no longer stops the store, or a rebuild could still lose the store that it reads from.
The price: such a store is not replaced by itself until a start, checkpoint, rewrite or compaction needs the block.
Not built: `IngestAndExcise` of the block's rows, which needs its key bounds and a recount of live bytes; and correcting a bit by
the block's CRC, which no second checksum could confirm.

## P5

(b) Commits are validated against the ranges added since the checkpoint that `Open` found. The active layer is not enough, because a replay
may start at an older checkpoint. (c) A page of `LogData` follows the checkpoint in the same sync. That covers a garbled last page.
By reading, Pebble still reports corruption if that page is garbled and a later 32 KiB block of unsynced writes survives.

## Review: OPTIONS and store.json

- A flip in Pebble's `OPTIONS-*` discarded the store. Pebble now reads that file as empty. Deleting it before the start would not serve a read-only open.
- A flipped digit of `store_id` in `store.json` discarded the store too, one in `cluster_id` gave a wrong identity, and one in the name `is_copy` let an unconfirmed
  copy vote. Format 3 adds a checksum, and unknown names are refused. An error alone would let one flip on each node stop a cluster, so the start tries every single bit.
  The checksum omits the two fields that operators edit.
- A flip in the current MANIFEST, or in a table block that a background task of Pebble reads, still loses the store (by reading).

## The resulting cost of each damage

| Altered or unreadable | Result |
|---|---|
| Dropped entries, padding, unused space, or the rest of a frame before the checkpoint | No effect |
| An entry, or a missing or short segment before the checkpoint | Only those entries are damaged. A rewrite leaves them, so their segment stays until they are repaired or truncated. |
| A frame after the checkpoint | A start replays it from the next frame's copy. If that copy is altered too, the store is lost. Format 2 has no copy, and survives only one altered byte in the contents of each entry. |
| The last frame | It counts as a torn write, unless only one byte in the contents of each entry is altered. The marker or a peer then finds the store lost, if either has seen that sync. Otherwise an [election guard](altered-last-frame.md) applies. |
| After a crash, an unreadable block that may hold the last frame or the one after it | The node does not start, because the error may be temporary. |
| Pebble's WAL | A start replays the commits from the last checkpoint before the altered record. If their segments are gone, the store is lost. Entries that a rewrite has moved since count as damaged, and their `.data` segment stays until they are repaired. |
| A block of a Pebble table | Reads of the entries behind it fail on this node, format 1 entries included, and `verify` and the scrub report it. It is not repaired: replace the node. The store is lost once a start, a write or a compaction needs an altered block. |

An acknowledged frame is the last for at most 200 ms and one sync: an idle node adds an empty frame, and after a clean stop a start
replays nothing. Both need a segment's size of free space, which for the stop includes the reserve.
