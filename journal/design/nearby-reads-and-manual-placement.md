# Nearby reads and manual placement

Both serve a database whose replicas run on the log's machines. A group's leader served all its tails and downloads, across zones, and three added
nodes moved 9,400 replicas in a minute, each of which the database had to copy.

## How a client learns zones

| Option | Verdict |
|---|---|
| In each route | No extra call, but routes from a replica have no zones without the meta group, and `LocalAddress` may be an alias such as `localhost`. |
| `GetNodeStatus`, once for each node that is a candidate | Chosen. It needs no quorum and no new field, and names the advertised address. A client with a local replica asks nobody else. |

The first read waits for those answers, for at most half a second. Otherwise consecutive follower reads could change replica, and go backwards.

## What the leader had given for free

The leader is never behind, so leaving it needed three additions:

- A follower failed its watchers only if it applied nothing for 5 s. One that advanced slowly delayed a tail without limit. It now fails them if it
  has not reached, within 5 s, the commit index that it knew then.
- A download leaves a follower that has not reached its record within a second. Without that, the copy that replaces a link of a lagging local replica would wait for that replica again.
- A client that has seen an offset truncated asks the leader for it, so it still gets `truncated`.

A failover used to be permanent, so a rolling restart would have left every reader in another zone. A subscription now probes nearer
replicas, and moves once one has reached its offset. Moving back on a timer was rejected: a stalled replica would stop the tail for 5 s each time.
The move runs on the old stream's goroutine, which keeps the pages in order.

## Where the placement lives

The catalog is the obvious owner, but a recovery of the meta group rebuilds it from the replicas, so the replicas need a copy and an action that
updates it. Storing it only in the group's log, like the retention, needs neither: backups, recoveries and the protection against delayed commands
already cover such settings. The controller reads it from the leader's report, without which it balances nothing anyway. The descriptor holds the
value at creation, so no group is automatic between two steps. The cost is a delay of about a second, which equals a move that had already begun.

`--like` is applied once. A lasting link would make one repair move all of a range's descendants. So a restore chooses new nodes.
