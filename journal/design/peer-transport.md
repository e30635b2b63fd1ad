# Peer transport

## Problem

A node talks to a few dozen peers. Three kinds of traffic share the path and must not delay each other: pings, Raft
frames and payloads. The transport also decides when a peer is suspected, and it is where a store that has gone
backwards must be stopped (I7). Code: `internal/transport`.

## Sessions

Each side dials its own session: one liveness connection, one Raft connection, and pooled bulk connections. All of
them close, on both ends, when the liveness connection ends. One shared connection pair would halve the sockets, but it
needs a tie-break for simultaneous dials, and only the dialer's own round trip detects a one-way partition. It was not built.

After a long partition TCP retransmits with a backoff of many seconds, so a session is replaced after 1.4 s of silence.
A fixed dial timeout has no good value: 1 s never completes a handshake over a 600 ms round trip, and 5 s delays the
recovery. Dials therefore overlap: a new one starts every 640 ms, older ones run for up to 5 s, and the first wins.

## Failure detector

Silence is counted in the detector's own 200 ms ticks. A ticker drops the ticks that a paused process misses, so no
separate pause detection is needed. A peer that was connected and fails a redial is suspected at once.

Idle cost with 100 transports in one process on loopback, 36 peers each, on a loaded 32-core VM (one run): 3.4% of a
core and 2.3 MiB per node, or about 0.1% of a core per peer. 300 such nodes on one machine would use about 10 cores, so
`pingInterval` is the first thing to raise if that is too much. Separate processes were not measured.

## Handshake (I7)

Each side checks the other's witness before it replaces its own, so a refused handshake keeps the evidence. Two holes
in the plain "skip the sync if the boot ID is witnessed" rule were closed, each with a test:

- After a failed or still running `SyncWitness`, the witness is in memory but not durable. Handshakes with one peer are
  serialized, and a failed sync is repeated.
- A frame of the previous boot can still be in a socket buffer when the new boot connects. If it advances the witness
  after we presented it, the peer has checked too old a stamp. The old boot is fenced first, and the handshake is
  repeated if the witness moved.

## Send budget

A fixed limit per peer either exceeds the node's bound with many slow peers or cannot take a 64 MiB frame. Instead all
queues share 128 MiB, and one may hold half of what is still free. One slow peer stops at a third. With 100 slow
peers, a healthy one still queues 1 MiB.

`PeerConnected` after a drop is raised from the detector's tick, not by the writer. If other peers hold the budget, an
immediate event would cause a resend, a drop and another event in a busy loop.

## Bulk pacing

Eight streams to two peers over one simulated FIFO uplink (`memnet`, virtual time, 2 ms round trip, 4 MiB socket
buffers). The delay is what one byte on another connection waits. `go test -run Pacer -v ./internal/transport`, 8 runs:

| Link, MiB/s | Unpaced: p99 delay (1 run) | Paced: p99 delay | Paced: utilization |
|---|---|---|---|
| 40 | 799 ms | 9.6 ms | 0.95-0.96 |
| 150 | 212 ms | 8.2 ms | 0.95-0.96 |
| 400 | 79 ms | 11.8-17.1 ms | 0.84-0.87 |

The 400 MiB/s row covers 5 s and includes the ramp from 96 MiB/s. Over 3 s its utilization was 0.76, so the test's run
was lengthened and its delay limit raised to 25 ms. The [promise check](promise-check.md) restored 3 s and 20 ms.

- The rate falls only while the delay is above 3 ms and not already falling, and at most once per feedback delay.
- There are two limits. The node's follows the smallest delay among the peers that receive data, and each peer's
  follows its own. With one node-wide limit on the largest delay, one congested receiver would slow all the others.
- A ping cannot tell a full link from a busy CPU. Connections within one host are not paced at all. Elsewhere, delay
  that persists while nothing is sent, or at the lowest rate, is learned as jitter and subtracted.

Not measured: a real network, several senders into one receiver, and the jitter estimate.

## A race detector crash

Under `-race`, the transfer tests died once with `ThreadSanitizer: CHECK failed`, the symptom of golang/go#78156. In
the runtime's `time.go`, a channel timer that is already due fires on the goroutine that selects on it, and all timers of
a `synctest` bubble share one race context. The transport and `memnet` no longer create timers with a delay of zero or less.

That does not remove every due timer: a ticker also becomes due while its goroutine handles another case. The clock tests of
`internal/node`, which cover long virtual times, crashed in two runs of two. `.ci/run` now runs each test of that package in its own
process with `GOMAXPROCS=1`, where no two threads can fire timers at once. The detector works from happens-before edges, so it still
reports races. The crash enumerations of `logstore` and the largest data sets of `node` took over 14 minutes under the detector, and
run only without it.
