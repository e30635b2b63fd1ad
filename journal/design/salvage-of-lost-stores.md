# Recovering from lost stores

## Problem

At e5d310c, three damaged stores ended a cluster although nearly every record had intact copies. No command read `lost-*`.
Worse, `recover meta` built a catalog without their groups, and its first discards deleted the files. `recover group` copied one
replica, so one damaged entry on it stopped the copy, even if another reachable replica had that entry.

## Reading a lost store

| Option | Result |
|---|---|
| Open it read-only with Pebble | Not built: a store is lost mostly because that fails. |
| Repair the MANIFEST, or replay all files by sequence number | Not built: a missing tombstone or range deletion brings back wrong values silently, and a missing index row hides intact entries. |
| Read every file alone, and ignore order and deletions | Chosen. |

The last works because the data orders itself: an entry is named by index and term, a key by its sequence, and the state, the truncation
point and the tombstones only advance. The index of the segments is not used at all. The result goes into a temporary Pebble database,
so that memory does not grow with the entries.

Without the salt, which only Pebble holds, no header can be checked. The first version then stopped at the first damaged frame. The test
on real processes showed the cost: that node missed a later tombstone, and a deleted group was listed again. A CRC can be run backwards, so
one intact entry gives the seed of all entries in its segment. With that, a flipped bit after the first frame costs at most one entry, at every
position of the test's file. Nodes also pass on their lost stores' deletions.

## Which entry belongs to the log

Segments keep overwritten entries. My first idea was to take, at each index, the highest term that does not exceed its successor's. That is
wrong: in figure 8 of the Raft paper, the overwritten entry has the higher term. The stored `TermStart` list is exact, though. The first index
of a term and the term before it are the same in every log that has that term, so the lists of all copies and of all their versions can be united.
Only if every version on every copy is lost does the merge take an entry because it is the only candidate. 2,000 seeded histories check the exact case.

## Holes

Offsets are dense, and consumers and cursors depend on them.

| Option | Result |
|---|---|
| End the log at the hole | Loses intact records. It stays as `--before-offset`. |
| Close the hole | Changes the offsets of later records: a wrong answer. |
| An entry type whose reads fail | Needs cluster version 3, which a cluster without a meta majority cannot reach, and would stop every consumer and backup at that offset. |
| Marked empty records | Chosen, behind `--fill-lost`, because a consumer could take one for data. |

A placeholder changes the running totals, so later truncation entries lose the totals that they carry.

## Paths that deleted a lost store too early

| Path | Change |
|---|---|
| A recovered catalog lacks the groups | The catalog adopts them. A node ignores a generation's discards until it has. `store.json` records that, so a later loss on a full disk needs no index. |
| `recover group` deletes the former group while its successor has one copy | Discards wait for three voters, unless the node is short of space and so could not take its copy. |
| A discard followed from a mutation that was not committed | The report's response waits for the round. |
| `store.json` lost the list of former stores, and recovery took their side files for orphans | The names of the `lost-*` directories count too. |

The former group's live replicas were still removed after the new group's first copy; see [the later fix](remaining-damage-faults.md).

## Checks

- One run on a busy machine: three e5d310c processes with 200 groups, 300,000 records and three side files of 20 MiB. One flipped bit on each node
  and `verify` made that binary set two stores aside; the third kept its damaged entry. With this binary `recover meta` took 2.3 s and
  `recover group --all` 2.4 s, and the damaged groups were equal byte for byte. Larger stores were not measured.
- The fixtures of both formats without MANIFESTs, with a flipped bit in every table, gave no wrong record in 39 seeds each.

## Backups

`prune` now reads the generations that stay. A check of sizes would be cheaper, but misses altered files. It removes nothing if one is damaged:
keeping only the intact older generation would have to decide from read errors, which may be transient.

A recovered group can have no record in common with its backup. Accepting any group that is truncated past the backup would also accept the
unrelated successor of a small lost group. The group's state therefore names its ID before the first recovery.

## Review

- Without term lists the merge took an overwritten entry silently. If that had another record count, every later record moved to another
  offset: in the test, from 2 to 3. The report now names the unverified offsets. A first pass, in that case only, compares
  their offsets with the next entry's, and a conflict makes all unverified entries lost. Refusing instead would have cost the verified later records.
- The removal of the former group's live replicas stays. It is what keeps them from forming a majority with a returning node and acknowledging
  writes under the former ID. Keeping them needs a durable frozen state, and a `recover` of a deleted ID. The cost: a group that was halted on three live
  nodes has one copy until it is replicated again. A group that lost two of three had only one anyway.
- Reading `prune` and the restored settings found no loss. A directory holds one cluster, so its latest generation has all revocations. `prune` reads a whole generation on each run that removes one.
