# Payload connections, long paths and the slowest follower

Continues [payload-transfer](payload-transfer.md), [link-windows](link-windows.md) and [where-the-time-goes](where-the-time-goes.md).

## Where a leader's CPU time went

A leader took 2.4 to 2.8 CPU-seconds per imported GiB, and plain TCP to `O_DIRECT` takes 1.2. gRPC copies a received byte from the socket's buffer into
a frame of 16 KiB, and the node copied it from there into the chunk. In a profile of three nodes, those two copies took 10% of all CPU time. The client
copied each byte into gRPC's write buffer, and a download was copied twice on the node and twice in the client.

Shares of a node's samples with payload connections, on loopback with one group (`perf`, one run on a host that withheld CPU time):

| Step | Leader | Follower |
|---|---|---|
| Sending to two followers: the kernel's copy; the rest of TCP | 24%; 19% | |
| Receiving | 11% | 23% |
| Go's scheduler and monitor thread | 15% | 31% |
| Submitting direct writes | 3% | 7% |
| Chunk checksums; the record's digest | 2%; 3% | 6%; none |

The leader hashes each byte twice, because the stored format has both values. `sidelog import` reads a local file twice, so that the header
has a digest that can spare the upload. HTTP already read into the chunk and wrote from it.

## Options

| Option | Result |
|---|---|
| No read buffer in gRPC | Not built. It removes one copy for two system calls per 16 KiB, and the library's frame size is a constant. |
| The whole `Upload` call on a socket of its own | Not built. Each queued or staged upload would hold a connection, and roles, the memory budget, keepalives and errors would need a second transport. |
| **Only the data on a pooled socket, beside the gRPC stream** | Chosen. Only running transfers hold one, and the stream keeps every decision. |
| The leader passes its pages to the followers' sockets (`vmsplice` and `splice`) | Leader 2.23 and 1.86 against 1.96 and 2.29, which is within the noise. A chunk must stay unchanged until the follower has read it, which needs a new peer message, and TLS gains nothing. Not kept. |
| Reno instead of BBR within a host, to save the pacing timers | 2.23 and 2.05; with `splice`, 1.76 in one run. Not kept. |
| TLS records collected into writes of 256 KiB; also reads of that size | 3.14 and 4.06 against 3.43 and 4.23; 3.18 and 4.08. Encryption and Go's copies dominate. Not kept. |

The node names its process in `ready`, and the socket's handshake must name the same. So an earlier node is never dialed, and a load balancer that
leads elsewhere is noticed before a stream's source is read. Without a connection, a call sends data messages, which stubs need anyway. The client's part is below its
interceptors, so the CLI's upload watch and the tests' fault hooks see the same messages as before.

Slow uploads keep their data messages of 16 KiB, because a socket's buffer would hide their progress. With the data elsewhere, one gRPC connection replaces four.

## CPU-seconds per GiB

3 nodes on one disk, one group, 16 imports in flight, windows of 5 s, alternating with the parent commit. The first pair ran on a host that withheld 121 and 175 vCPU-seconds.

| Load | Process | Before | After |
|---|---|---|---|
| Imports | Leader | 3.22, 2.39, 2.36 | 2.38, 1.96, 2.29 |
| | Follower | 1.33, 0.75, 0.88 | 0.96, 0.77, 0.91 |
| | Client, with its generator | 2.23, 1.59, 1.73 | 1.22, 1.00, 1.16 |
| | MiB/s | 518, 932, 749 | 712, 836, 666 |
| With TLS | Leader | 6.66, 4.60, 4.04 | 5.13, 3.43, 4.23 |
| | Follower | 2.68, 1.79, 1.60 | 1.91, 1.47, 1.69 |
| | Client | 3.75, 2.66, 2.36 | 1.91, 1.41, 1.72 |
| | MiB/s | 191, 693, 745 | 472, 776, 638 |
| 400 MiB/s, each byte downloaded twice | All nodes | 12.46, 8.42, 6.48 | 12.72, 6.22, 6.87 |
| | Client | 6.78, 5.18, 3.93 | 5.36, 2.59, 2.79 |

The client saves a fifth to a half in every pair. The leader's ratio to a follower, whose code is unchanged, fell from 3.2 and 2.7 to 2.5 in the quiet pairs.
**The targets of 1.5 and 0.7 are missed.** What remains is mostly the kernel's TCP and the wake-ups of Go's threads.

Wrong guesses: that gRPC's copies were most of the gap to plain TCP, and that emulated links could run beside this measurement. Each takes about 4 cores, which spoiled a first series.

## One import at a round trip of 80 ms

Emulated links of 2 Gbit/s, data on tmpfs, 18 s after a ramp of 16 s. The earlier figure of 13 MiB/s had a ramp of 6 s, and so mostly measured cold connections:
a leader's first import takes 3 to 6 s. The kernel has no netem, so a relay delayed the packets. The variants ran at the same time, three times.

| Variant | MiB/s | p99 of small writes, ms |
|---|---|---|
| Before | 21, 21, 21 | 211, 266, 227 |
| Payload connections, and `ready` before the followers' answers | 22, 21, 21 | 219, 272, 261 |
| That, with `SO_SNDBUF` at 8 MiB | 30, 30, 29 | 257, 255, 239 |
| That, and a round trip that spans a pause is no queue | 29, 30, 28 | 231, 253, 213 |
| That, without receive windows; without the send rate too | 30, 30, 30; 30, 30, 30 | 247, 264, 214; 254, 247, 220 |

So the send buffer was the limit, and pacing is none. Only the buffer is kept. `SO_SNDBUF` was rejected before, because it shrinks the buffer where `wmem_max` is small; it is now set only where it
gives more, and only once the kernel has grown the buffer to its own limit. That final code gave 27 MiB/s in one run on a loaded machine.

**The target of 40 is missed.** A file of 36 MiB takes 0.45 s at 8 MiB per round trip, and waits for eight round trips, which are 0.64 s: two for the import's check, two until `ready`,
two until `staged`, and two for the commit. That allows 33 MiB/s, and 37 at the link's rate. Both ways to save a round trip weaken a promise:

- An early `ready` asks for data that the followers then refuse for lack of space.
- A `commit` before `staged` turns a failure during the syncs from refused into unknown.

## The question for separate machines

How much goodput do the wait for the slowest follower, the receive windows and the send rate each cost, and what do they buy in p99? One machine cannot tell:
its followers share a disk and cores, so none is slower than another.

9 nodes and 3 clients with 4 cores, 4,500 small writes/s, windows of 10 s. Plain TCP delivered 265 to 470 MiB/s to a node, which allows about 1,070 MiB/s of imports, or 795 at the
slowest node's rate. The hosts withheld 8 to 23% of the nodes' CPU time, and up to 66% of one node's. Cells are MiB/s at a p99 in ms, and then the last replica's p99 lag in s.

| Variant | 6 imports in flight | Later, with one node starved | 90 in flight |
|---|---|---|---|
| a8ff57eb | 129 at 36 | | 517 at 74 |
| Current | 257 at 47; 0.07 | 160 at 89; 0.09 and 77 at 90; 1.8 | 601 at 87; 0.09 and 408 at 89; 0.04 |
| No receive windows | 421 at 57; 0.07 | 117 at 164; 0.12 and 97 at 176; 3.5 | 304 at 89; 0.30 |
| No send rate either | 143 at 58; 1.0 | | 429 at 52; 0.05 |
| 12 admitted uploads instead of 5 | | | 568 at 64; 0.09 |
| A follower may lag by the whole file | | 92 at 89; 1.1 and 59 at 106; 2.7 | |
| That, and no wait for its sync | 368 at 39; 2.5 | 121 at 130; 9.2, and one run that did not finish in time | Did not finish in time |

Equal runs differ by as much as the variants, so **nothing was changed, and the target of 80% is missed**: the best run has 56%. The runs do show the cause.

- With 90 in flight, the first second carried 890 to 1,360 MiB/s, and the rate then fell by half, with any pacing or none. A node takes part in a third of the uploads, so
  the slowest one collects all uploads in flight. While every replica stays within 2 s, the goodput cannot exceed three times that node's rate.
- A leader that leaves its slowest follower behind therefore buys goodput with lag, and broke the 2 s in both runs that finished.
- A node with 58% of its CPU time withheld received 7 MiB/s, and held the whole cluster below 100 MiB/s for 8 s. Once it was marked as degraded, the rate rose to over 300.

The next step is to give a slow node fewer replicas of importing groups, or to mark it sooner.
