# Ticks, heartbeats and elections for 20,000 replicas

## Problem

Ticking 20,000 replicas every 100 ms, with heartbeats, is 270,000 messages per second on an idle node. And Raft's
election timeout must be long enough to survive load (2 s), while a failover should take less than that.

## Decision

Only leaders call Raft's `Tick`, and only when a live follower has not answered since the last tick while something is
unconfirmed. Responses carry the follower's commit index, so a leader knows when to stop. A busy group that makes
progress is never ticked.

Followers are never ticked by Raft's clock. With CheckQuorum they then ignore votes for as long as they know a leader,
which makes an election by load impossible unless the node-level detector suspects the leader. On suspicion, restart or
an explicit step-down message they forget the leader and campaign after 1 + 4 x rank ticks. The rank comes from the
stores' health and a hash of the group ID. Raft's own randomised timeout would have meant 2 to 4 s and split votes, and
takes its jitter from `crypto/rand`, which a simulation cannot seed per node.

## A follower that cannot take an entry

Cutting a `MsgApp` at a missing payload and dropping the rest loops: the follower rejects the next message, the leader
probes, the cut message is acknowledged, the leader streams everything again. The follower therefore stays silent about
messages beyond the missing entry, marks its responses as blocked so that the leader stops ticking for it, and sends an
explicit resume when the fetch ends or a back-off expires.

## Proposals of a deposed leader

Failing them at once makes every leadership transfer an `unknown` for clients without a key. They are kept for 1 s
instead, and succeed if their index is applied with their term.
