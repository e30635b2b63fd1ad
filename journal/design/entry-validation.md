# Entry validation and halted replicas (I14)

## Problem

Q1: `SetRetention` cloned the client's message into the entry, and only apply checked for unknown fields. The error
stopped the process, again at every restart. Q2: a skip assumed that an empty log has no open entry, but a time mark
opens one, so the skip named the mark's index. Both had one shape: apply could refuse what the leader had accepted, and
a refusal reached the whole node.

## One check

`pb.Entry.CheckApplicable` and `catalog.CheckMutation` run before the proposal and before apply. The leader checks each
part as it is added, not the finished entry: by then the tail state has changed and other requests share the entry. A
plain append needs no reflection. The former fast path missed unknown fields inside `ImportFile` and `StreamRun`.

- Unknown fields in a stored `Retention` stay in `GroupState`. Stripping them on apply would make a replica that replays
  the entry differ from one whose checkpoint, written by 99022a9, has them. Statuses and the catalog strip them.
- Any truncation beyond the log's end drops its own entry. That is what a correct skip already says, and the old
  binary fails on the other kind, so no replica holds another meaning.
- A client's unknown retention field is refused. A peer's unknown field is dropped from the catalog record, since the
  peer would repeat a refused report and the controller would restart for ever.

## What a fault stops

| Option | Why not, or why |
|---|---|
| Skip the entry | Replicas of different releases diverge. |
| Drop the replica from the set | Its vote may be needed to elect the one healthy replica. |
| Recover the panic and go on | `HandleReady` sets the commit index before `Log.Append`. After a failed append the next write would store a commit index over entries that were never replaced. |
| Withhold the apply response from Raft | Changes `raftgroup.Owner`. The library's applied index matters only to a candidate or leader, which a halted replica never is. |
| **Two levels (chosen)** | A failed check has changed nothing, so Raft keeps storing entries. A panic reloads the replica from the store, which is a crash of one replica and so within Raft's model; it then only votes. Both retry once a minute. |

Only the loss of the store (I7) or a failed write still stops the node.

## Wrong guesses

- A replica that fails to start has no Raft node. I guarded the entry points in `set.go` and missed `ListKeyedViews`;
  the damage simulation crashed there in 9 of 500 seeds.
- Once the simulation trimmed producer tables, 1 of 600 seeds committed a trim after the group's deletion.
- The reloaded replica was counted twice in the totals. The first test of it showed that.
- The envelope fuzzer hung on its second seed, apparently in an endless exchange with a peer that had lied: without
  network delay virtual time never passed. The target now has a delay.
- Random protobuf bytes would hardly name a real group, so the RPC fuzzer builds requests from the descriptors. Its
  first run showed that the codec accepts invalid UTF-8. By reading, a `Verify` prefix and a revocation's name then
  reached the catalog, and from there every client's status. Also by reading: an unknown `MembershipChange.kind` removed the member.

## Left

A halted replica applies no truncation, so its log grows until it resumes, gets a snapshot or is removed. Placement does not replace it.

## Review

Reading found no entry that the leader admits and apply refuses. The catalog's halt now has a test on a real node, with four kinds of record.
