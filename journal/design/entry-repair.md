# Repair of damaged entries (I13)

## Problem

At e5d310c any entry with a wrong checksum discarded its store, and EIO stopped the node. Three flipped bits in three
groups, each with two intact copies, destroyed a cluster (P1, P3).

## Options

| Option | Verdict |
|---|---|
| Cut the log at the entry and let the leader resend | Unsafe. A and B commit x; B drops x; B and C elect a leader without x. |
| Discard the replica and rebuild it | Safe, but three replicas with different damaged entries lose the group, and one bit costs a whole log's transfer. |
| Repair through Raft messages from the leader | No leader exists if each replica has a damaged unapplied entry. |
| Replace the entry in the store, from any replica, outside Raft | Chosen. |

Reads do not wait for the repair: it takes several syncs, waits for a running rewrite, and needs free space.
The node asks a peer for its *applied* entries from the offset on, limited to its own view's applied index.

## Safety argument

Raft's proof uses a replica's term, vote, the (index, term) of its entries, and their contents. This implementation of membership
changes also uses the stored commit index. Damage to an entry hides only its contents, its totals and one commit index.

1. **Election safety and leader completeness.** Term, vote, term starts and last index are stored apart from the entries. So votes,
   pre-votes and the consistency check of appends are what they would be without damage. Not campaigning, stepping down and
   dropping messages are always safe.
2. **Log matching.** `Store.RepairEntries` replaces an entry only if its stored term equals the copy's, in one snapshot of the store,
   and only at the location that it found damaged, so a concurrent overwrite wins. One leader writes one entry at an index in its
   term, so the copy is the original, whether the source is a leader, a learner, a removed or a stale replica, and whether or not it is committed.
   Totals are a function of the prefix, which is equal too. Group IDs are never reused, and a recovered meta group starts beyond its predecessor's indexes.
3. **No damaged entry leaves a node or is applied.** The library panics on a failed read, so it gets a placeholder with the right index and
   term. It reads entries to apply them (only the indexes are used), to look for membership changes before a campaign (the
   placeholder has such a type, so the library itself refuses), and to send them (the append is dropped, and `checkEnvelope` refuses it too).
4. **State machine safety.** Apply halts before the entry and skips nothing. A halted replica's configuration may be old. That matters only to a candidate or a leader.
5. **Only an overwrite or a committed prefix removes the entry**: Raft's conflict rule, a truncation, or a snapshot.
6. **The commit index in a copy.** A restart reads the commit index from the last entry. If replica R in term 3 stored a copy whose commit
   index stems from term 5, a stale leader of term 3 could get R's answer "I match through my commit index" for entries that
   differ. So R first enters the source's term, durably (`AdmitCopies`), as `LearnCommit` does. The source reads its term after the entries.
   Zeroing that index instead was my first idea; it breaks point 7.
7. **The commit index in a damaged last entry.** Changes take effect when applied, and a replica that stores change n+1 knows that change n is committed.
   Otherwise it could campaign in a configuration that is two changes old. A replica whose last entry was damaged at its
   start therefore does not campaign until it has read that entry and raised its commit index (`loadStoredCommit`), has
   applied it, or a leader has overwritten it. Every replica's copy of that entry has a sufficient commit index, and so has that leader's append.
8. **Repair by snapshot.** If the peers have truncated the entry, the leader sends no snapshot, since the follower's log matches. Raft's
   restore would also drop the suffix, which may be part of a majority. `replacePrefix` requires that the log has the base's index and term, so its prefix is the
   committed one. One write truncates it and stores the snapshot's state, in the source's term or a later one. That is the durable state of a
   replica that applied and truncated those entries. The library then restarts from it, after all entries are durable. No lease depends on its memory.
9. **Acknowledgements.** A follower acknowledges a log that contains a damaged entry, so an entry can commit with fewer intact copies
   than a majority. That equals damage just after the commit. A leader does not commit by a damaged copy alone: a majority must have stored the entry.

Liveness: an uncommitted damaged entry on the longest log blocks an election while a majority needs that replica's vote and no copy is
reachable. That is necessary: the unreachable replica may have committed it.

## Bounds

Damage is listed as index ranges in memory. 256 groups share requests and syncs. A response holds 1 MiB or 512 entries, a node runs 4
streams each way, and a group's retries back off from 250 ms to 8 s. Entries and side files have separate loops, so a 64 MiB
fetch delays no halted replica.

## Measured

Three processes on one shared 32-core machine, 20,000 groups, entries of 256 B, EIO on every read of two segments of one node, then one client read. One run each:

| `--memory` | That read | Entries repaired | Until all were repaired | Largest RSS | Slowest of sequential appends meanwhile | Elections on that node |
|---|---|---|---|---|---|---|
| Default | 9 ms | 170,381 | 18 s | 772 MiB | 40 ms | 0 |
| 512 MiB | 9 ms | 174,351 | 18 s | 394 MiB | 38 ms | 0 |

The first run logged 20,000 lines, one for each group, so that message now has a rate limit (494 lines).

## What failed

- The first scrub read each group's entries in order. They are scattered over the segments, so a rate that a small disk tolerates was 512 entries/s. It now reads segments sequentially.
- Before cluster version 3, a meta leader with a damaged catalog record first tried a peer's client API, which does not serve the meta group. It now transfers its leadership.
- The whole-node simulation found a group that stayed leaderless: two voters halted before the entry that added the third member, which had the only intact copy. After 4 failed attempts a halted replica now asks every known store.
- `verify` retried a group without a checksum, by when the repair had finished, and would have hidden the damage. Damage now ends the retries.

## A rebuild past an entry without any intact copy

The new replica stops before the entry and stays a learner until a truncation passes it, as for a side file. The alternative replicates a
hole with the same index and term. It would give up log matching for contents, turn a temporary EIO into a permanent loss once the old replica is
removed, and need the totals, side file and membership change of an entry that nobody can read. Not built.

## Review: a damaged last entry and an unknown learner

Seed 2067 of the damage simulation stayed stuck: both voters had a damaged last entry, so they knew neither that it was committed nor the learner with the
intact copy. They were not halted, and only a halted replica asked every store. A leaderless one now does too.
