# Windows on idle, noisy and long links

Continues [link-pacing](link-pacing.md), [idle-and-long-links](idle-and-long-links.md) and [where-the-time-goes](where-the-time-goes.md).

## The question for separate machines

On 300 machines an upload ran at 27 MiB/s on links of 270. Is that the pacing, and does the new rule remove it without raising the p99 of full links?
One machine cannot tell: its emulated links share their cores with the nodes, so there bulk traffic does cause the hosts' delay.
18 nodes and 6 clients are enough to load the nodes' links lightly or fully.

## Where the time went

Traces of each link's bounds and each connection's rate, every 100 ms, on emulated links:

| Load | Finding |
|---|---|
| One import, 2 Gbit/s, no delay | No fault. The leader sends two copies over 228 MiB/s, so the roofline is 114. A quiet machine gives 104; the reported 89 did not recur. |
| Busy hosts | Four late pings in a row counted as a queue. `link_in` fell to 64 KiB and `link_out` to 32 KiB on links that carried 2% of their rate. The exemption below half of the peak rate never applied, because the peak followed the rate down within seconds. |
| Round trip of 80 ms | A pause or a first small sample reset the rate to 2 MB/s, and it then grew by half in every two round trips. Without any pacing and with gRPC windows of 6.5 MiB, the goodput was still only 9 MiB/s, probably because the client took its 4 connections to each node in turn, so that most imports met a cold one. |
| The last replica | The 300 machines logged at least 121 exclusions of 57 followers, most of them once. An excluded follower fetches every payload after its commit. On 18 nodes, 8 leaders excluded one follower within 3 s. |
| CPU | System calls took 58% of a node's profile, mostly socket reads and writes; `memmove` and hashing took 4% each. That is one profile of 162 samples on a loaded machine. Nothing there can be removed without a new protocol, so the copies are unchanged. |

## The changes

| Change | Own gain |
|---|---|
| Below half of a link's peak rate, only a delay that lasts 100 to 200 ms is a queue. The peak rate is kept for a minute instead of 5 s. | Not timed alone. In a model with 15 ms of host delay, a connection reaches its sender's 50 MB/s. |
| A connection's rate does not fall while the kernel's receive-side round trip shows no queue. | 16 imports at 80 ms: 23, 67, 66 MiB/s without it, and 70, 92, 82 with it |
| Until its first queue, a window leads TCP's slow start. | One import at 80 ms: 9, 9, 9 without it, and 13, 13, 13 with it |
| gRPC's window grows with the round trip, to 6.5 MiB, and at once after a fast upload on the connection. A sole transfer takes the first connection. | Not timed alone |
| The wait for a follower's sync is as long as the upload took, between 0.3 and 1.5 s, instead of 0.3 s. | Not timed alone. The log does not say which rule excluded a follower. |

## Emulated links

A quiet 32-core machine, 3 nodes, three alternating runs with windows of 12 s, four to six loads at a time. The links' data was on tmpfs. MiB/s, and the p99 of small writes in ms.

| Load | Before | After | p99 before | p99 after |
|---|---|---|---|---|
| One import, 2 Gbit/s, no delay | 104, 104, 102 | 105, 104, 104 | 8, 8, 7 | 9, 8, 8 |
| Round trip of 30 ms | 13, 14, 14 | 45, 45, 46 | 84, 81, 76 | 84, 78, 86 |
| Round trip of 80 ms | 5, 5, 5 | 13, 13, 13 | 238, 228, 264 | 241, 261, 250 |
| 16 imports, 80 ms | 10, 35, 40 | 70, 92, 82 | 303, 303, 276 | 297, 309, 285 |
| 16 imports, 1 Gbit/s, 20 ms | 6, 18, 23 | 39, 44, 42 | 118, 98, 83 | 120, 113, 112 |
| 30 imports, 1 Gbit/s, no delay; bytes sent | 112, 112, 113 | 113, 113, 113 | 34, 23, 20 | 27, 22, 23 |
| Loopback and one disk, 200 groups | 686, 741, 714 | 697, 547, 649 | 24, 18, 18 | 18, 24, 21 |

At 20 ms both versions are outside the bound of 75 ms, and the new one further. The cause was not found.

Loopback is not paced. The timed client chose the connection with the fewest transfers, which can put a leader's five admitted uploads on one connection.
That may explain the last row, so a client with running transfers now takes its connections in turn again.

**The target of 40 MiB/s at 80 ms is missed.** While it sends, an import runs at 40 MB/s, which fits Linux's default send buffer of 4 MiB (`tcp_wmem`).
By the protocol, it also waits about eight round trips: for the check, the offer, gRPC's first window, the syncs and the commit. A file of 36 MiB so takes at least
1.6 s, which is 23 MiB/s; the median took 1.7 to 1.8 s, and the window's mean includes cold connections. The target needs both the link's full rate and fewer round trips.
`SO_SNDBUF` was rejected: where `wmem_max` is 208 KiB, it shrinks the buffer.

## Separate machines

18 nodes and 6 clients with 4 cores, 9,000 small writes/s, windows of 12 s, one run each, in turn. "Jitter" adds up to 6 ms to every packet. The second
cluster's hosts withheld up to 18% of a client's CPU time, in phases, so its p99s mostly show the hosts. "Wider" is the rejected variant below.
Cells are MiB/s at a p99 in ms, and then the last replica's p99 lag in ms.

| Cluster | Imports in flight | Before | After | Wider |
|---|---|---|---|---|
| First | 12 | Lost | 569 at 23; 24 | |
| | 120 | 1,093 at 26; 30 | 1,127 at 24; 28 | 1,120 at 26; 24 |
| | 12, jitter | 130 at 31; 52 | 300 at 39; 57 | 394 at 42; 54 |
| | 120, jitter | Lost; about 780 by its trace | | 691 at 107; 124 |
| Second | 12 | 258 at 127; 1,090 | 440 at 24; 21 | 481 at 25; 51 |
| | 120 | 958 at 38; 49 | | 710 at 65; 97 |
| | 12, jitter | 113 at 60; 1,188 | 255 at 55; 116 | 239 at 52; 79 |
| | 120, jitter | 546 at 103; 4,784 and 486 at 125; 215 | 421 at 105; 145 | 480 at 93; 108 and 646 at 81; 94 |

So lightly loaded links gain 1.7 to 2.3 times. Full links gain nothing, and these runs cannot exclude a loss there. The old binary excluded a follower 10 times, and the new ones never.
Without any windows, 12 imports gave 671 at 46, and 362 at 135 with jitter. With 12 in flight, a leader still waits for followers for about half of an upload's time, and for its client for most of the rest.
The first cluster's binary still judged `link_out` by the lasting delay.

## Rejected

- **Wider:** a connection may queue for a quarter of the raised latency target instead of 5 ms. It gained in most pairs, but not on emulated links, and it lengthens the queue on a client's link, which no ping crosses.
- **The lasting delay for `link_out` too.** A rate above the capacity builds a queue without limit: in the test of a 40 MiB/s link, the p99 went from 13 to 50 ms.
- **An assumed capacity of at least 1 Gbit/s,** so that a link which has never been fast escapes its low peak. All runs above had it. A full link of 100 Mbit/s then counted as lightly loaded,
  and windows covered its queue like distance. Three binaries at once on a loaded machine, twice: a p99 of 56 and 43 ms before, 73 and 70 with the assumption, and 50 and 44 without it, at 9 to 10 MiB/s.
  The last replica's lag there fell from 1,540 and 590 ms to 42 and 25. The traced nodes of the first cluster had peaks of 190 to 300 MB/s, at which the assumption has no effect.
  The price is paid on hosts that are always busy, where a link never learns its peak: one import at a load average of 150 had 12 MiB/s before, 32 with the assumption and 17 without, in one run.
- **Serving a slow follower from the leader's file.** Not built. It would let the client run ahead of that follower, which is the lag to be removed.

Wrong guess: that emulated links on a loaded machine would do for tuning. At a load average of 120, the relay that delays packets was the limit.
