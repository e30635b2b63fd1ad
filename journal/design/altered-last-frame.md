# An altered last frame could elect a log without an acknowledged record (I13)

The guard has been replaced: see [the damaged last frame](../bugs/storage/last-frame.md).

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
The timeout counts only while the group has no leader, and a live quorum or a live candidate.

An altered header looks like the stale bytes of a recycled segment, so any nonzero page at the position of a frame counts. On a store
that recycles segments that is most crashes. The cost is 5 s for an election that lacks a voter before the replica has reached a leader.
The store keeps the verdict until every replica has an entry of its current leader, so a second restart does not erase it.

## Review

Each test failed before its fix. Times are virtual.

| Fault | Fix |
|---|---|
| A voter had missed a replacement, and its own configuration had no live quorum. Its timeout never ran, so a group with a live majority never elected a leader. | A live candidate runs the timeout too. |
| A replica had reached the leader but waited for a payload of an earlier term. The next failover took 6.7 s. | A candidate with an entry of that leader's term passes at once. |
| The discarded votes raised the candidates' backoff, so the election came up to 1.75 s after the timeout in the test, and 4 s by reading. | The timeout starts a campaign. |
| A start that failed before its first commit wrote a final checkpoint past the discarded bytes, and the next start had no guard. | That checkpoint keeps its position. |
| Invalid bytes before a valid frame counted: the rest of a full recycled segment, or the torn frame of an earlier crash. | Only those after the last frame count. |

Stale bytes after the last frame still count. The options were not built:

- A terminator after each frame adds a page to every commit.
- Requiring a trace of the current seed would miss a frame whose only page is garbled.
- Finding an entry of an earlier seed in that page fails for large entries, and is unsound for the unpadded frames of a full disk.

The wait now needs a second voter to be down before the restarted one has heard from a leader, so failures that do not overlap do not cause it.
After torn frames on all 3 nodes, 20,000 groups had leaders in 1 s, or in 5.1 s with one node down. Two later failovers took 250 ms each.
On real processes, the worst group of `bench --fault leader-kills --small-rate 5000` was unwritable for 0.64 s (one run, on a busy host).
At 20,000 writes/s it was 4.3 s at a load average of 200, cause unknown, and 0.47 s at a load average of about 50. That run was traced:
2 starts had guards, which discarded no envelope.

## Limits

The record is still lost if its intact copies stay down, or cannot campaign, for those 5 s, or if the altered frame reads as zeros to the end of the segment.
By reading, in a group of 5 a deposed leader can end the guard, if the altered frame also held the replica's first entry of the next term.
