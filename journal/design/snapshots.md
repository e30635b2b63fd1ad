# Raft snapshots: old configuration, current state

## Problem

A snapshot sits at the truncation point. The starting design had it hold all state as of that index. Keeping that
state needs a second copy per replica, advanced by replaying every truncated entry: truncating a million records would
read a million records, on every replica, on the worker that serves other groups.

## Decision

Only the configuration has to be as of the snapshot's index; replaying membership changes on a later configuration
forks the log. Each replica keeps the short list of configurations since its truncation point.

Everything else (producers, keys, cursors, epoch, seal) is sent as of the sender's applied index, which the state
records. The receiver skips entries at or below that index for state, but not for configuration. That is safe because
the state is a function of committed entries only, and a leader sequences only after applying an entry of its own term,
which lies beyond any such index. Reads use the log's applied position, never the state's offset.

Truncation then costs two point reads whatever its length.

## New replicas

Raft ignores a snapshot whose configuration lacks the receiver, which is the normal case for a new learner. The
starting design initialised such a replica outside Raft. That leaves a second case: a learner that is already running
and falls behind a truncation point which still predates its addition.

One rule covers both: a replica whose ID is at or above the descriptor's `next_replica_id` lists itself as a learner.
A learner counts in no quorum, and the later "add learner" entry changes nothing. A store without the replica answers
the leader as an empty log would, so the ordinary snapshot path creates it. The same path initialises a founding member
that was down when the group was created.
