# Transfers: the ceiling, quorums, slow clients and slow followers

Continues [payload-transfer](payload-transfer.md). Issue 17 item 3, and O3, O5, O7 and O9 of issue 12. Every figure is one run
unless stated. "Quiet" is a 32-core VM that ran nothing else; "shared" had a load average of 30 to 220.

## The ceiling without pacing

dca1c3a adds the candidates behind `X_*` variables, and b8f1989 removes them.

| 30 machines, windows of 14 to 18 s | Result |
|---|---|
| Fan-out, unpaced, two runs | 1,505 and 1,707 MiB/s |
| Chain, unpaced | 1,505 MiB/s |
| No lock step (a follower may be 64 chunks behind), paced | The same 146 MiB/s received per node |
| 3 uploads per leader, paced | No gain |
| 16 uploads per leader | Not timed |
| Plain TCP, received per machine | Mean 293 MiB/s, slowest 212 |

No design gained, so fan-out, the window and five uploads stay. The ceiling of 2,300 came from the mean machine. Goodput counts every replica,
and each node receives 3.4/30 of it whoever sends, so the slowest machine allows 1,870. Unpaced fan-out reaches 80 to 91% of that.
Going higher needs fewer replicas on slow machines, which was not built.

## One queue

`scheduler.Queue` with a fixed bound replaces the tickets, lanes and four semaphores, so the metrics now show which of them is
the active limit. There are nine instances, not one: a permit lasts a whole transfer and is not preempted, so a class weight alone
would let a 300 KB append or a quorum's fetch wait for the end of a 64 MiB import.

Uploads stay first come, first served. Equal shares among groups were rejected on paper: a hot group needs 3% of its leader's
service, gets one turn in 40, and its imports would wait five times as long as the others'. Fetches do share by group.

## Groups that were unwritable (O9)

Reading the source gave four causes. They were changed together, so only the third has a figure of its own.

| Part | Change |
|---|---|
| A fetch of a committed entry was never urgent, also when the follower had become half of the majority. | A voter's fetches, running ones included, are urgent while another voter is dead, stalled, full or degraded. |
| A fetch of an uncommitted entry was always urgent. A follower that uploads leave out gets every entry before it commits, so its whole catch-up was urgent. | It asks for the entry again after 300 ms, and is urgent only if that is still uncommitted, or of an earlier term. No new message was needed. |
| The receive pool and the source's read pool were FIFO. In a test, 16 MiB took as long as 89 MiB of all writes, and 20 s behind unread streams. | Classes order the receive pool (25 MiB in that test), and the source has a read pool for quorums (under 1 s). |
| An upload waited at most 2 s for a busy follower. The tail of an upload (6 MiB of window and the socket buffers) takes longer than that among 40 streams, so by calculation healthy followers often lacked committed payloads. | It waits up to 10 s while the follower reports progress. |

`bench --fault leader-kills`, 6 nodes, three kills; the longest wait of a small write, against a target of 3 s:

| Build | Loopback | 1 Gbit/s links |
|---|---|---|
| f2ae0e9, before; quiet | 19.7 s | 4.2 s |
| 346d6e1, after; quiet | 4.2 s | 4.0 s |
| 5dcca38; shared, 5,000 writes/s | 1.6 s | |
| With the new link pacing and 6fd25d7; shared, 5,000 writes/s | | 3.8 s |
| With d1386d7 too | | 4.3 s |

The first two rows both have the permit leak described under Rebuilds, so it may explain part of either figure. The final code was not timed on a quiet machine.

- 6fd25d7: the disk's duty cycle also throttled a quorum's fetch, down to 8 MiB/s, although small writes wait for it.
- d1386d7: I first restarted a fetch to make it urgent, taking its progress for negligible. A trace showed three fetches losing 4 s each. It now reopens its stream at the current chunk.

**The target is missed on 1 Gbit/s links.** In both traces the quorum's fetches ran at about the link's rate: payloads of 393 MiB in 3.9 s, and of 630 MiB in 5.6 s.
The follower was the node that had restarted 7 s earlier. An upload that starts while it is down commits seconds after its return,
so it goes on missing payloads, and its catch-up shares the link with new uploads. Next to try: add a returning follower to running
uploads, or hold back new uploads to a voter until it has caught up.

Wrong guess: that a quorum's fetch should hold receive buffers for its whole window, to leave fewer competing streams. It was no
faster (29 MiB of all writes against 21 to 25). 346d6e1 has it, and 0d9e849 removes it.

## Trickling clients (O7)

A minimum rate would be simplest, but the last release served any client that sent a byte in 30 s, such as a paused pipe. So nothing
is failed for its rate unless another upload needs its slot.

- **Space.** The declared size must fit, but is reserved only up to 64 times what has arrived, and 2 s without a chunk return the
  unwritten part, on followers too. A 64 MiB file still takes one `fallocate`. The price: a longer or paused upload can meet a full disk midway.
- **Slots.** At 144 slow uploads, the one that has gone longest without 1 KiB is refused, if that is 1 s or more. Before, the newcomer was.
- **Admission.** On a saturated network each silent upload held it for 2 s. Now only the first of a series does, for 1 s.

Tricklers that retry at once still pass through the queue, at 50 ms each, and hold one of the server's 512 upload slots while they wait.

`bench --fault trickle` (450 uploads to one of 6 nodes; shared): 704 MiB/s at a p99 of 19 ms before, 640 at 21 ms during the fault, and no failed request.

## Slow followers (O3)

- A degraded follower is left out while the others are a majority.
- Payloads under one window never built up lag, so each waited 300 ms for a stalled follower. Two such waits within 5 s now exclude it.
  One does not: an excluded follower cannot stand in if another fails in mid-upload.
- "Busy" meant 10 MiB/s, so a 100 Mbit/s follower could set the pace of everything. Its progress report now carries its rate, which the
  leader compares with its own recent peak. The time that an upload waits for one follower cannot decide this: in a closed loop, the
  uploads collect at the slowest node even if it is only 20% slower.
- The first threshold, a quarter of the peak second, excluded healthy nodes 5 times in 30 s, because each node throttles its own disk.
  One had 16 payloads to fetch when a leader was killed. It is now an eighth of the peak over 2 s.
- A follower that falls behind again right after an exclusion is dropped after 400 ms, for twice as long, up to 20 s. Its fetches
  use a separate small read pool on their sources.

`bench --fault stall`, 3 nodes, 8 appends of 300 KB in flight (shared): from 91 to 3 MiB/s before, and from 109 to 162 now, with one copy fewer to write.
That includes the handover of the degraded node's leaderships. The rules above were not timed without it, and `--fault slow-link` was not run.

## Rebuilds

Catch-up runs 8 fetches instead of 4, each from the replica that serves the fewest.

**The target is not shown.** No run had 3 GiB or mixed records.

| `bench --fault destroy`, 6 nodes | Rebuilt | MiB/s | Small writes |
|---|---|---|---|
| f2ae0e9, imports at 400 MiB/s; quiet | 1.8 GiB | 63 | 1,516 requests failed |
| 346d6e1, the same | 1.3 GiB | 72 | 747 failed. In both runs goodput had collapsed before the fault. The cause was not found. |
| Imports at 100 MiB/s, 5,000 writes/s; shared | 0.85 GiB | 22 | p99 18 ms |
| 215dbf1, 20,000 writes/s; load average 215 | 0.86 GiB | 61 | p99 82 ms, from 44 |

Traces of the queues showed two causes outside this package. The log writer kept a disk permit that no batch would use, which stopped all
bulk I/O for 38 s (fixed in 215dbf1). Then the new node lowered its disk's bound to the minimum, probably because it counted its own
catch-up as late small writes. It fetched most of the data in the 2 s after the bound recovered. Committed entries are no longer timed; the rebuild was not repeated with that.

## Review

- With one follower left out as slow and the other refusing the offer for lack of space, every upload failed although a quorum had room.
  The offer is now repeated to all followers. One that fails after it has accepted still fails the upload.
- gRPC delivers whole messages, so a client that takes 1 to 2 s for 1 MiB looked stalled, and such uploads ended one another at the
  limit of slow uploads. `TestUploadsOfUnknownSizeWaitBeforeTheySend` showed it under the race detector. An upload is now ended after
  2 s, the time from which e5d310c refused one too. Progress within a message, and a wait for the node's memory, are still not seen.

## Review: receive buffers of an urgent fetch, and stalled frames

The disk frees receive permits in bursts, and a fetch had one waiting request, so its class's weight gave it one permit of each burst. Up to 44 MiB of
uploads passed a fetch of 16 MiB (3 of 10 runs with `-race` on one core). It now requests a window ahead, and returns those permits
once its source takes 20 ms for a chunk: 0 of 60 runs. A fixed reserve was not built, because it would idle without urgent fetches.

Peers that were cut inside a Raft frame held the frame pool until their sessions ended, and a waiting frame delays its peer's heartbeats.
A sender that is silent for 500 ms now loses its connection, but only while other frames wait for that pool.
Three senders that paused for 1.5 s in every frame of 5 MiB then disconnected one another forever, and delivered no frame in 30 s.
Each disconnection now doubles that sender's timeout, up to 8 s: 16 frames, of at most 20.
