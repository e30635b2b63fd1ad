# An altered last frame could elect a log without an acknowledged record (I13)

## Problem

A leader and one follower store a record, and both lose power. If several bytes of the follower's last frame are then altered, its start
takes the frame for a torn write. Neither the marker nor the leader has saved that sync position yet. The follower and the lagging third voter
elect each other, and overwrite the leader's intact copy. `TestAlteredLastFrameLosesNoAcknowledgedRecord` lost the record in 20 of 20 runs
in which the leader started 4 s after the others, and in 1 of 20 in which all started together.

## Options

| Option | Result |
|---|---|
| Sync a second frame, or the peer's position, before each acknowledgement | Not built. It doubles the latency of every write. |
| Treat the store as a copy | Unsound: the leader confirms it ([remaining-damage-faults](remaining-damage-faults.md)). |
| No vote until every voter is back | Not built. Torn frames are ordinary, so a power loss that also destroys one node would stop its groups. |
| Vote only for a log that is behind no other voter's, and wait up to 5 s for their pre-votes | Chosen (`replica/election_guard.go`). 0 of 40 runs lose the record. |

Pre-votes already carry each log's end, so no frame changes, and e5d310c peers take part. A group of 5 need not hear from one voter.
The timeout counts only while the group has a live quorum and no leader.

An altered header looks like the stale bytes of a recycled segment, so any nonzero page at the position of a frame counts. On a store
that recycles segments that is most crashes. The cost is 5 s for an election that lacks a voter before the replica has reached a leader.
The store keeps the verdict until every replica has an entry of its current leader, so a second restart does not erase it.

## Limits

The record is still lost if its intact copies stay down, or cannot campaign, for those 5 s, or if the altered frame reads as zeros to the end of the segment.
