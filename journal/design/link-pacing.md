# Pacing the link

e5d310c had three network limiters: a rate per peer and a rate per node, both steered to 2 ms of ping delay, and a receive
window per connection with 2 ms of queue. None saw a small write's latency. The goal was twice its goodput on 30 machines at
the same p99. **The result is 1.4 times.**

All cluster runs had 30 VMs with 8 cores, 15 client VMs, 20,000 groups, 150,000 small writes/s and 200 unpaced imports. Traffic
passes a user-space tunnel with an MTU of 60,000, and other tenants took up to 3.7 of a VM's cores. Figures are MiB/s at a p99 in ms.

## Earlier experiments, on e5d310c

| Variant | Goodput | p99 | Note |
|---|---|---|---|
| Unchanged | 714, 820, 856, 791 | 43, 35, 43, 42 | Small writes alone: p99 25-39, 1.7 cores and 10,000 packets/s each way per node |
| Both delay targets at 10 ms | 1,127, 1,179, 1,174 | 49, 60, 46 | A trade |
| No sender pacer | 946, 1,005 | 47, 52 | With windows of 5 ms: 1,186 at 59 |
| No window limit, pacer at 10 ms | 953 | 79 | |
| Neither | 1,331, 1,372 | 958, 4,784 | |
| No coalescer and no client pacing | 747 | 42 | 22,000 packets/s, the same node CPU, a median 2 ms lower |
| 8 peers instead of 16 | 858 | 45 | No fewer packets |
| `GOMAXPROCS=3` | 868 | 44 | 10% less node CPU |

## The ceiling is the slowest machine

Without any pacing the cluster carried 1,505 at 200 (with 19 elections) and 1,707 at 502. Plain TCP delivered a mean of 293
MiB/s per machine, but 212 to the slowest. Every machine receives 3.4/30 of the goodput, and the 200 imports pile up behind
whichever is slowest. So the roofline is about 1,870, not the mean's 2,590, and that is before small writes use the same tunnel.
Connections into a slow machine had round trips of 65 to 75 ms and retransmitted 2 to 5%. Nodes used 1.8 of 8 cores, and clients' hosts 2 of 4.

Chain forwarding moves no byte of ingress, and gave 1,505 at 255. A follower window of 64 chunks instead of 6 left the received
rate at 146 MiB/s per node. Twice e5d310c's 706-836 therefore needs the slowest machine saturated. The same one to three
machines set the cluster's p99: 20 to 80% of their appends took over 25 ms, against under 2% on most others.
Pacing can only move along that curve. Moving leaderships or replicas by a machine's speed could shift it, and was not built.

## Designs, one run of 10 to 20 s each

e5d310c gave 726 at 51, 706 at 54, 836 at 44, 744 at 97 and 734 at 46 between these runs. Small writes alone had a p99 of 20 to 84,
so a difference of 10 ms between two runs means nothing.

| Design | Result | Conclusion |
|---|---|---|
| A fixed inbound bound per node, divided into windows (ce54d55) | 1 MiB: 919 at 57. 2 MiB: 1,244 at 57, 1,301 at 71, 1,290 at 98, 1,252 at 61 | A trade, and 2 MiB is 17 ms at 1 Gbit/s |
| With 2 or 3 uploads per leader | 650 at 80 (0.5 MiB), 1,049 at 66 (1.5 MiB or more) | No gain |
| With 30 MiB/s per connection by `SO_MAX_PACING_RATE` | 1,028 at 100 | No gain |
| CUBIC instead of BBR, with the old limiters | 716 at 50 | No gain |
| The scheduler sets both directions from the lower of two pings (4be770c) | 310 at 58; without the outbound bound 1,056 at 79 | See below |
| The lowest of four pings, charged only to the busier direction (c3b813e) | 787 at 57 | Kept |
| Windows cover jitter, and the outbound bound falls only above them (6034119) | 1,063 at 65 | Kept |
| With `TCP_QUICKACK` off on Raft connections | 1,073 at 64, 10% fewer packets | Removed |
| Final (3105ec7) | **1,029 at 44, 999 at 56**, around e5d310c's 734 at 46 | |
| Final, with the shorter small-write path | 1,037 at 43, 1,096 at 47 | |

The first controller failed because 30 independent bounds each follow noise, and the lowest sets the goodput. Nodes with 0.3% of late
writes sat at the floor for their peers' delay. A window at its floor still moves one segment per round trip, but a rate at its floor
idles the link. With 2 MiB of windows, a steered send rate cut the received rate from 157 to 114 MiB/s per node. The outbound bound remains
for what no window limits: catch-up in Raft frames, and downloads by plain clients.

## Settings alternated within one run

Placement and neighbours differ between runs, so 585a8d1 switched all nodes every 4 s, six times through all settings. This resolves
much smaller differences, and should have come first. Rates are sent bytes, and p99 is the median of the periods. 4b15207 removed the losers.

| Windows | MiB/s | p99 |
|---|---|---|
| One segment each | 712 | 45 |
| In proportion to rate and jitter, within 1 MiB (chosen) | 837 | 44 |
| Equal shares of 1 MiB | 868 | 47 |
| The same, with slower reads for shares below one segment | 878 | 45 |
| Equal shares of 2 MiB, at most 256 KiB each | 1,041 | 58 |
| The same, at most 128 KiB each | 969 | 54 |
| The same, at most 64 KiB for clients | 939 | 54 |
| The same, sending at most 120 MiB/s per node | 1,035 | 58 |
| The same, with delayed acknowledgements and without extra pings | 1,079 | 54 |

## Three nodes in network namespaces

All on one 8-core VM, which 20,000 writes/s nearly saturate, several VMs at a time. Rates are sent bytes, because few imports end in 12 to 15 s.

| Links and load | e5d310c | Final |
|---|---|---|
| 1 Gbit/s, 20,000 writes/s (roofline 109) | 60-79 at 29-46 | 97-107 at 24-51 |
| 1 Gbit/s, 2,000 writes/s | 76-97 at 15-23 | 110-112 at 13-33 |
| The same with 2 consumers | 53-57 at 18-20 | 65-71 at 16-20 |
| The same without them, with round trips of 20 ms | 30-77 at 65-97 | 46-57 at 74-84 |
| 100 Mbit/s, 2,000 writes/s | 11 at 83-181 | 11 at 44-60 |
| 10 Gbit/s, 2,000 writes/s | 466-610 at 25-29 | 412-473 at 24-26; a trace showed the waits in the disk's queue |

Only one of eight runs at 20,000 writes/s was inside the bound: the one whose small writes alone had 8 ms. Halving the windows' queue
changed nothing there.

With round trips of 20 ms, 3105ec7 gave 36-71 at 91-123, because each window held half a round trip outside the bound. That part is now
inside it, which changes nothing up to 2 ms. On two of three VMs, e5d310c is still better there: 66 and 77 at 68, against 57 and 48 at 74-77.

Sockets that were opened under load reported minimum round trips of 1 to 3 ms on a path of 0.02 ms, and had 7 times the window of the
others. The connections of a host now share their minimum. That change was not timed by itself.

## Not done

- Pages of inline records and subscriptions do not pass `link_out`, and no ping crosses a client's link.
- With more connections than the bound has segments, the queue grows with their number.
- The package has about half the named constants of the old limiters, but 590 lines instead of 465.

## Review

Wrong guess: that the 64 KiB window of an idle upload would stay on its connection and slow later batches. The kernel's autotuning
raised it to 3.3 MB within two batches of 2 MiB. That was one kernel, on a path without delay.
