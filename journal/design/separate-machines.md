# Bottlenecks on separate machines

Current figures are in [performance.md](../../docs/performance.md#separate-machines). The machines were VMs whose traffic
passes a user-space tunnel on their own cores, at about 100 us of CPU per packet, with round trips of 1.5 to 3 ms. Small
writes alone had a p99 between 11 and 30 ms from one minute to the next, so single runs differ by more than most changes.

## Packets and WAL growth

- Packets, not bytes, were the cost of small writes. Busy senders now space their frames and appends by a fraction of
  the round trip (`transport/coalescer.go`, `client/pacing.go`). Their gain was not measured apart from other changes.
- A WAL sync that grows the file took 1.75 ms on ext4 with a journal, and one that overwrites 0.78 ms. WALs are now
  filled with zeros ahead of their records.
- Uploads from clients were not paced at all. The receiver now limits its TCP window (`internal/tcpwindow`).

## A saturated link admitted every upload

3 nodes on 800 Mbit/s links, 20,000 small writes/s. With 200 imports in flight, small writes had a p50 of 60 ms and a p99 of
105 ms, and a node had 416 connections. An upload gives up its admission when a chunk takes over 50 ms, on the theory that
its client is slow. On a full link that is true of every upload, each new one makes the others slower, and 200 minimal
windows are a 100 ms queue. The pacer sat at its minimum and learned that queue as jitter.

| Change | MiB/s sent | p99, ms |
|---|---|---|
| None | 54-65 | 102-111 |
| Keep the admission for 1 s after the node's rate last fell | 57, 77 | 42-94 |
| For 3 s, and after a peer's rate fell too | 52 | 25-29 |
| Also 64 KiB writes and a 1 ms window target | 61 | 23-25 |
| Also 3 admissions instead of 5 | 58 | 19-21 |

The last two rows are within the noise. The 1 ms window target left half of a long link unused in `tcpwindow`'s test, so it
stayed at 2 ms; the pacer's target went from 3 to 2 ms, and the admissions stayed at 5.

Runs of 45 s then showed the delay creeping up: from 20 to 30 ms, and from 35 to 55 ms on 500 Mbit/s (40 MiB/s, p99 59 ms; not
repeated afterwards). The minimum round trip was kept for 10 to 20 s, so it adopted the standing queue. With 2 to 4 minutes,
two runs gave 63 MiB/s at 22.5 ms (40 in flight) and 58 MiB/s at 27 ms (200). Some creep remains, probably because a path
at its minimum rate learns other senders' queue as jitter. Letting that estimate decay halved the goodput (31 MiB/s) and did not
lower p99 (27.6 ms).

## A quota is not a queue

A disk capped by a cgroup writes 1 MiB in 0.6 ms until the budget of a 100 ms period is spent, and then stops. The bound on bytes
in flight sees no delay before that, so p99 was 70 to 77 ms.

| Option | Result |
|---|---|
| A `--max-bulk-rate` flag (f6f5644, removed in 567e215) | 75 MiB/s under a cap of 100 still gave 65-71 ms. The WAL took over 20 MiB/s, which no operator would guess. |
| Start a limit after 3 stalls of 75 ms, then of 40 ms | Wrong guess: that a stall lasts a whole period. Near the quota it lasts only the period's rest, 15 to 40 ms, and the limit kept rising. |
| A stall threshold relative to the controller's baseline | The baseline adopted the stalls: 11% of the time was stalled in the model. |
| Count the time in stalls, and allow 2% | Chosen: `sidestore/quota.go`. |

Three nodes and the client on one 8-core VM with a cap of 250 MiB/s, one run on each of three VMs:

| | Goodput, MiB/s | p99, ms |
|---|---|---|
| Without the limiter | 63 | 71 |
| With it | 44, 34 | 13, 19 |

Eight later runs gave 12 to 52 MiB/s. A trace of a slow one showed limits of 76, 40 and none on the three nodes. The lowest sets the
pace of every upload, so the others never stall and nothing evens them out. That is not fixed; it needs a shared quota.

Stalls that have another cause cost bandwidth until the limiter gives up: 10% in the model with one stall per second.

## 30 and 60 nodes

Unpaced TCP between 30 nodes moved 263 MiB/s per node, with a p99 round trip of 98 ms; at 90 MiB/s it was 10 ms. The whole load
needs 120 MiB/s inbound. It reached 665 MiB/s, or 75 per node, at a p99 of 86 ms. Small writes alone already had 46 ms: each node
handles 12,000 packets/s each way, the tunnel takes more CPU than the node, and the pacer reads that as congestion.

Wrong guess: that blocking system calls starve a small `GOMAXPROCS`. With 8 on 4 cores p99 was 39 ms against 41, and with 4 on 2
cores 59 against 54 (that run also lost a node).

## 300 nodes

One node of 300 became slow for payloads in the sixth minute. Leaders dropped it from uploads, as designed, but 12 imports to groups
that it led hit the benchmark's 2 minute limit. Its log was not kept, so the cause is unknown. One candidate was the quota limiter,
which started from the node's recent rate, only a few MiB/s on a lightly loaded node. It now starts at 48 MiB/s or more; the
300-node run was not repeated with that. A leader that is slow for payloads but has a fast WAL still keeps its leaderships.
