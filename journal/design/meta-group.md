# The meta group

## Problem

Something must say which stores hold which group, survive the loss of any node, and stay off the data path. It has to
serve 1,000 nodes and 200,000 groups, and no other node may carry state or connections that grow with the cluster.

## Decisions

**An ordinary log group.** Group 1 uses the same replica code as user groups. Its records are catalog mutations; its
application snapshot is the mutation that builds the whole catalog. The alternative, a state machine inside the replica,
would have needed a second snapshot format and a second apply path. `expected_offset` fences a deposed controller, and
the log is truncated only up to a snapshot record, so a reader that gets `TRUNCATED` restarts at `first_offset`.
Snapshots up to 3 MiB are stored inline, so that compaction works while imports are refused.

**The catalog stores intent, the nodes report fact.** A group's record holds its target stores and a lazily written
descriptor. Leaders, load, liveness and the progress of moves are never stored: a new meta leader learns them from one
full report per node. The first design had `CREATING` and `DELETING` states. Neither is needed:

- A member of an initial descriptor that has not reported its replica is simply told to create it. That is safe at any
  time, because a store never re-creates a replica and a store that lost state has another ID.
- A replica that has applied the final seal reports `deleted`, and whichever controller sees that frees the name.

Creation and deletion each take one meta commit, and all requests that arrive during a commit share the next one.

**Replicas are destroyed only on facts that cannot change.** The ID is below the catalog's `next_group_id` and absent
(deleted), or the replica ID is below a committed descriptor's `next_replica_id` and absent (removed). Both hold for
every later catalog, so even a deposed controller's removals are right. A replica of a group ID that the catalog never
issued is kept and shown by `verify`. That also keeps a rebuild from the nodes possible: every node reports whole
descriptors, and an empty catalog would destroy nothing. [Lossy recovery](lossy-recovery.md) describes how a rebuild
keeps that rule safe.

**The controller has no I/O.** It edits a tentative copy; the service commits the mutations, then sends the actions,
and discards the controller if a commit fails. Keeping pending and committed state side by side was the first idea; it
needed a second lookup in every decision, to save one round of reports in a rare case.

**Init has one commit point.** Deriving the founders from the join list without coordination fails when two callers see
different sets of reachable nodes: the loser is left with a meta replica that can never be used. Instead the caller
reserves a majority of the join list (at least 3) in store ID order, then creates the meta replica on itself. The
cluster ID is a hash of that descriptor, so a crash before the ID is stored loses nothing. The other founders adopt the
descriptor from any probe. The reservation lives in memory for 3 s. If it expires during an init, or the caller crashes
before anyone has heard of it, a second init can win; the first node then exits with "belongs to another cluster".

**A foreign directory is fatal only against a majority** of the other join addresses, and only before the first
successful report. Otherwise one node started on the wrong directory would stop the healthy ones.

**Reports are deltas in a session.** A refusal starts a new session with a full list, in pages of 4,000; after a timeout the
session [resumes](controller-growth.md#reports). Listing 20,000
replicas every second would cost about 2% of a core (an estimate, at 1 us each), so a node lists them only when its
replica, leader or election count has changed, every 5 s while its bytes change, and otherwise every 15 s.

**Stale answers.** Without a meta leader for 750 ms, names resolve from local replicas and from any meta replica's
catalog, the highest ID winning. Such an answer can name a deleted group, which its seal then refuses. It is never
`GROUP_NOT_FOUND`. The first test of this failed: a meta replica that restarted without a quorum did not know that the
last mutation was committed, since the commit index is stored only with a later entry. The controller now ends each
series of mutations with an empty one, while the nodes create their replicas.

## Known limits

- A lost store's record stays in the catalog for ever (about 50 bytes), so that its return can be recognised.
- A node receives a new default retention with its next report, up to a second after the call returns.
- Every node stores the address of every store.
