# Idle links, long links and returning followers

Continues [link-pacing](link-pacing.md) and O9 in [transfer-isolation](transfer-isolation.md). All runs used emulated links on one shared
32-core VM, with the data on tmpfs unless stated. Variants that share a row ran at the same time. Runs at a load average above 60 showed mostly
the noise, and are marked or left out. "Before" is the same build with the changes switched off. Nothing here was timed on separate machines.

## One upload on an idle link

A trace of each chunk and each tick of the windows, on 6 nodes with 2.5 Gbit/s and round trips of 2 ms, showed four causes.

| Cause | Change | Own gain |
|---|---|---|
| gRPC's stream window of 512 KiB carries 75 MiB/s once busy hosts make a round trip take 5 ms. Uploads ran at 60 to 70 MB/s with larger TCP windows. | b5b8fb3: 2 MiB for fast uploads, from a pool of its own, so that staged uploads take nothing from `AppendStream`. | Not timed alone. Uploads now wait for the followers instead of the client. |
| Each connection's window began at a rate of 0. | a387ca5: a link's first connection starts at the link's peak rate. | 36 MiB in a model at 300 MB/s: 163 to 126 ms with round trips of 2 ms, 212 to 126 with 4, and 730 to 140-180 with 20. |
| Delay in busy hosts lowered `link_in` to its minimum on nodes that received 5 MB/s. | A delay below the target does not count under half of the peak rate. | Not timed alone. |
| `link_out` starts at 130 MB/s for all copies together, and needed about three uploads to grow. | f0a7f27: a shorter period for TCP streams to peers, until the first excess delay. | Without it, the first row below stayed at 418 ms. |

| Time of one import of 8 to 64 MiB, p50 and p99 in ms | Before | After | p99 of small writes, ms |
|---|---|---|---|
| The first 14 imports after a start, at 50 MiB/s | 438, 901 | 317, 545 | 12.5 and 14.9 |
| The same beside e5d310c | 430, 926 | 342, 524 | 11.8 and 13.6 |
| 90 MiB/s after a ramp of 10 s, without the last change | 510, 852 | 371, 516 | 12.6 and 14.0 |

Two copies of 36 MiB take 250 ms on the leader's link.

- An initial `link_out` of 512 KiB or 1 MiB failed tests on a link without windows: a thin link's queue lasted for seconds longer.
- 168c1f1 started every connection at the unused part of the peak, and kept all rates through pauses. On a starved machine, traces showed single
  rates of 200 MB/s on a link of 125, and so windows far outside the bound. Late ticks had inflated the peak too. a387ca5 replaces it.

## Round trips of 20 ms

Three nodes, 1 Gbit/s, 2,000 writes/s. Two causes of the regression against e5d310c:

- **No baseline.** An idle node pings a peer every 200 ms, in step with the probes' period of 2 s, and a probe counts 30 ms. With two peers, most nodes never had a sample,
  and discarded those of their writes too. The target stayed at 20 ms for writes that take 44, so both bounds fell within a second of the first import. 31dc38f keeps those probes. Only a test shows its gain.
- **No floor.** A window covers the minimum round trip, 1 ms and the jitter. With 2 to 5 ms of standing delay in the hosts, the lowest bound carries 20 MB/s.
  e5d310c never went below 64 KiB per connection. 16ed6f5 restores that on long paths. By calculation, it also restores that release's queue on a link that is both long and thin.

| Sent MiB/s at a p99 in ms | e5d310c | Without the floor | With it | Rejected |
|---|---|---|---|---|
| Load average 25, in two pairs | 94 at 75 | 80 at 69; 92 at 65 before all changes | | A quarter of the round trip instead of 1 ms: 104 at 97 |
| Load average 38 and 52 | 46 at 79, 62 at 86 | 29 at 89, 19 at 73 | | A rate that rises at once: 33 at 78, 34 at 87 |
| Load average 41 and 47 | 61 at 65, 56 at 71 | | 58 at 70, 53 at 73 | The floor and an eighth of the round trip: 61 at 79, 76 at 89 |

That is 95% of e5d310c on busy hosts, at a p99 that is 2 to 5 ms higher. The final code was not timed on idle hosts.

## A follower that returns (O9)

An upload takes up to 10 s on a full link of 1 Gbit/s. In a trace, the restarted node had fetched what it had missed 3 s after its return. The uploads that had begun
without it went on committing until the next kill, 6 s after its return, and nine such payloads of 25 to 62 MiB were missing then.

Since 75ee8d4, the leader sends the synced payload to a voter that has returned, as a new leader does, and waits for it as for any busy follower. Joining the
stream midway would need a second way to send, and would save only the last seconds of these few uploads.

| `--fault leader-kills`, 6 nodes, 5,000 writes/s, 200 imports | Longest wait | Urgent fetches | Goodput, MiB/s |
|---|---|---|---|
| Before: alone on a disk at a load average of 80; beside the next row's second run | 2.6 s; 1.8 s | 16; 8 | 188; 189 |
| After | 0.48 s; 0.51 s | 3; 0 | 177; 192 |

At a load average of 190, with a median write of 60 ms, both waited 4.5 to 4.8 s. The wait for a returned voter still ends after 10 s, which one upload reached.

## 20,000 writes/s on 1 Gbit/s

Each of about 15 connections may queue for 5 ms at its rate. Scaling that time and its 32 KiB minimum by 0.4 gave no consistent gain, so they are unchanged.
One run each, in turn; the p99 before the imports is in brackets.

| Sent MiB/s at a p99 in ms | Unchanged | Scaled by 0.4 |
|---|---|---|
| tmpfs | 102 at 22 (3) | 107 at 16 (5) |
| Shared disk | 106 at 34 (13), 107 at 18 (4) | 103 at 29 (15), 107 at 22 (8) |

The imports add 10 to 21 ms. Both runs outside 25 ms had a p99 of 13 ms or more without them.
