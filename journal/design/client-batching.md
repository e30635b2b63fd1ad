# Client batching and failover

## Problem

One client should send 1,000,000 appends/s of 256 B over 200 or 20,000 Zipf groups, add no delay at 20,000/s, keep each
group's order through retries, and route around a silent node without resending to a slow one.

All figures are from one shared 32-core machine with a load average of 15 to 40 from other work, so only alternated
pairs can be compared. "Cluster" is 3 local nodes on `/dev/shm`, 4 writer goroutines, Zipf 1.01, 3 s per run. "Sink" is
`go test ./client -bench .`, whose in-process server acknowledges at once.

## The sender pulls

A group with something to send puts itself on its leader's ready list, and that node's one sender collects requests
from the listed groups when it is free. Appends that arrive in between join the group's last batch. There is no linger
timer, so an idle client sends at once, and messages grow with load. Records are encoded into the batch when they are
enqueued: a retry copies bytes, and a call can expire while the others in its batch keep retrying.

One sweeper visits active groups every 50 ms instead of a timer per append. Its price is that cancellation and backoff
have that granularity, and that it took 19% of the client's CPU with 200,000 appends pending on 20,000 groups.

**Batch boundaries.** Coalesced appends are one atomic batch with one sequence number. Keeping a boundary per call would
need a flag per record in the request and in the stored frames, for no reader that we know of; `AppendBatch` of one
record gives a boundary to those who need one.

## Pipeline depth

A deep pipeline is best for latency, since no append waits for an earlier commit, but it hardly coalesces: about 2
appends per request on the sink. The nodes' cost is per request and per entry. So the depth is 32 until more than 4,096
appends are pending in the client; then a batch that can still grow waits.

| Cluster, thousand appends/s, two alternated runs | 200 groups | 20,000 groups |
|---|---|---|
| Always 32, 50,000 pending | 1,158; 902 | 195; 171 |
| 2 under backlog, 50,000 pending | 1,438; 1,358 | 151; 253 |
| 2 under backlog, 200,000 pending | 1,002; 1,389 | 211; 238 |
| **1 under backlog**, 200,000 pending | 1,441; 1,487 | 280; 252 |

At 20,000 groups the goal is missed by a factor of 4. The client used 1.4 cores there, and reaches 950,000 to 1,090,000
appends/s against the sink, so the limit is in the nodes. Against 300 sink nodes it reaches 550,000 to 670,000: messages
are smaller, and the sink shares the client's 8 cores. Uploads to the sink ran at 2.3 GB/s.

## Wrong guesses

- The sink showed no gain from the backlog rule, because it never builds a backlog. Only real nodes could decide it.
- The allocation profile blamed gRPC's pooled 256 KiB socket buffers. With 32 KiB buffers the sink rate fell from
  671-716 to 506-510 thousand/s at 200 groups, so they stayed.
- Walking a group's queue under its lock looked like the cause of lock contention. Removing the walk made no measurable
  difference. Garbage collection of the tiny heap did: with it off, the same benchmark went from about 0.7 to 1.07 million/s.

## Order

Every request names its predecessor, so the leader refuses whatever follows a gap. After a failure the group lets its
other attempts end and resends from the head, one request at a time until one succeeds. Waiting, instead of abandoning
them, keeps their outcome `refused`. An append that is given up as `unknown` could still arrive after its successors,
so nothing is pipelined past it until `min_sequence` has excluded it.

Uploads do not share that producer: one 64 MiB upload would pin the 64-sequence window for its whole duration.

## Silence

A timeout cannot tell a paused leader from a slow one, and resending to a slow one makes it slower. So an attempt is
abandoned only when another replica names a different leader. Nodes are pinged only while someone waits for them; a node
that misses a ping is avoided by new attempts, so thousands of groups do not each discover it. Probing after 0.4 s made
an overloaded cluster answer probes for thousands of groups (4.5% of the client's CPU) although no election ends that
soon, so a node that answers pings gets 1 s.

| Time until one append to every group has succeeded, elections included | 30 groups | 20,000 groups |
|---|---|---|
| One of three nodes killed | 0.35 s | 0.41 s |
| One of three nodes paused (4 runs) | 1.46 to 1.61 s | 1.70 to 1.90 s |
| The same, probing about every 50 ms instead of 150 ms (3 runs, not kept) | 1.46 s | 1.71 to 1.95 s |

## Imports at the upload limit

A staged file holds an upload slot until its predecessors commit, so later files could take all slots while the first
is refused for ever. A file now asks for a slot only while all earlier ones of its group hold one, and gives it up when
one of them loses its own. Its upload ID usually saves it from sending the bytes again.
