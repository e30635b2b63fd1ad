# Imports on separate machines

Continues [payload-connections](payload-connections.md) and [link-pacing](link-pacing.md). Commit 0fa37df1 adds the settings and traces of these experiments, and d4cc7e43 removes them.

## The question for separate machines

Nine machines reached 56% of plain TCP. Is the busiest node's link full, so that only placement can help? If not, what idles it: the leaders' five
admissions, the lock step of the replicas, the receive windows or the send rate? One machine cannot tell. Its emulated links gave 67% with 9 equal nodes,
but they share their cores with the nodes, and pacing reacts to that delay. Nine nodes are the fewest of which each takes part in only a third of the uploads.

On 30 machines a node takes part in a ninth of the uploads, and the slowest of 30 is slower than that of 9. Does the answer hold there, at the full load, and how does the release compare?

## Nine machines

8 cores each, 6 clients, 45,000 small writes/s and 60 imports in flight. All nodes changed their settings together every 3 or 6 s, three to five times through a series.
Cells are the payload that a node wrote in MiB/s, at the median of the seconds' p99 in ms. Periods with equal settings differ by up to 40%, because the hosts withheld up to 3 of a node's cores in phases.

| Settings | Series A | B | C |
|---|---|---|---|
| Plain TCP received, both directions at once: mean; slowest node | 296; 133 | 328; 292 | 320; 236 |
| Unchanged | 230@55 | 198@42 | 195@44 |
| 20 admissions | 190@56 | | |
| That, and a follower may be 24 chunks behind instead of 6 | 188@69 | | |
| 20 admissions and no send rate | 183@61 | | |
| That, and windows of 4 MiB, which is no pacing | **264@270** | | |
| Fixed windows of 128 KiB; of 256 KiB | | 192@29; 249@45 | |
| Fixed windows of 192 KiB | | | 185@46 |
| That, with 12 admissions; with 16 chunks and no send rate | | | 185@49; 199@48 |
| Equal shares of the link's current rate; of its peak rate | | | 144@41; 176@44 |
| Every connection has its host's minimum round trip | | 181@34 | |
| That, with half the queue and half the jitter | | 155@27 | |
| That minimum, with a bulk `IP_TOS`; with CUBIC; with `TCP_NOTSENT_LOWAT` | | 207@36; 191@39; 189@35 | |

Release a8ff57eb had 363 MiB/s of goodput, or about 137 per node, at 44 ms in one run of 20 s after series A. Series C ran without the disk's rate limit.

- **The lock step is not the limit.** Without pacing, the same protocol carries 89% of the mean link's plain TCP. More admissions or a longer lead over a follower gain at most 8%, which is within the noise.
  Serving a slow follower from the leader's staged file can gain no more than a long lead in memory, which reads no disk. So it was not built.
- **Windows only trade goodput for p99.** Wrong guess: series B suggested that equal windows shift that curve by a quarter. Series C, which was made to confirm it, shows no shift.
- **Kept: a peer's connections use the minimum round trip of their host** (27f157f8). One that was opened behind a queue of over 4 ms kept that as its distance: the mean "minimum" was 2.6 to 5.1 ms, and 1.8 with the change.
  It moves along the curve, to about the release's p99. Clients keep the exception, because one address can be many of them. On emulated links with a round trip of 20 ms,
  16 imports have a p99 of 65, 65, 65 instead of 70, 69, 73 ms, at the same 100 to 106 MiB/s.

## Thirty machines

8 cores each, 15 clients, 20,000 groups, 150,000 small writes/s and 200 imports in flight. **The hosts withheld a mean of 1.1 cores of a node, and up to 4.8.** The nearly idle cluster's p99 was 36 to 84 ms,
so no run says anything about the latency bound. One series, with the disk's rate limit off and the reports of 27 nodes and 14 clients:

| Settings | MiB/s written per node, at p99 |
|---|---|
| Unchanged | 211@87 |
| The peers' minimum round trip | 201@75 |
| That, with 12 admissions and 16 chunks | 211@74 |
| Fixed windows of 192 KiB; with 12 admissions and 16 chunks | 196@86; 200@101 |

Its replica lag had a p99 of 14 s. Those leaders excluded no follower, but two nodes were marked as degraded, and uploads omit such a node. I did not trace the lag to them. Windows of 60 s followed in this order, the new binary with the traces and the peers' minimum:

| | a8ff57eb | New | a8ff57eb | New |
|---|---|---|---|---|
| Goodput, MiB/s | 1,168 | 1,203 | 1,235 | 1,548 |
| p99, ms; without imports | 799; 103 | 65; 115 | 63; 395 | 59; 51 |
| Replica lag, p99, ms | | 129 | | 76 |
| Written per node, MiB/s | | 140 | | 177 |
| Plain TCP in an earlier probe of 5 s: mean; slowest node | | 381; 146 | | 376; 160 |
| Nodes marked as degraded | 2 | 0 | 1 | 0 |

A third new run did not start, because my script let a node join the previous run's cluster. No request failed, and there was no election.

**The target of 80% is missed: the nodes write 37 and 47% of the mean link, and 96 and 111% of the slowest.** In the first new run, one node lost 4.8 of its 8 cores. It received 100 MiB/s on 28 streams,
where the mean node had 8, and 67 of the 200 imports waited at two leaders with five blocked uploads each. Admitting other groups' uploads first would not help for long: imports in flight collect at that node in any order, and a finite job needs it for the same bytes.
Each replica must receive each byte, so with a lag of at most 2 s, only fewer replicas on slow machines can raise this. That is a change of placement, and the slow machines here changed within a minute.

### Where the time goes

One run of a finite job on the same cluster: each client imports 3 GiB, beside the small writes.

| | |
|---|---|
| **Limit:** 154 GiB of replicas over the mean link's 376 MiB/s; at the slowest link's 160 | 14 s; 33 s |
| **Time:** half of the bytes on every replica; 90%; all | 20 s; 33 s; 43 s |
| **Phases:** half of the clients; 90%; the last | |
| Had sent their last byte | 40 s; 42 s; 43 s |
| Had their last acknowledgement, and every file on every replica | 40 s; 43 s; 43 s |
| Long tail, from 90% of the clients to the last; from 90% of the bytes | Under 1 s; 10 s |
| **One import:** median; p99 | 3.4 s; 19 s |
| From its acknowledgement to the last replica, p99 | 69 ms |
| **One small write,** over a window that outlasts the job by 20 s: median; p99 | 11 ms; 50 ms |
| **A node's 8 cores** in the first 32 s: sidelog; tunnel and kernel; withheld; idle | 16%; 20%; 13%; 51% |
| A client's 4 cores, likewise | 20%; 16%; 11%; 53% |
| Receiving; sending: a node's rate, of the mean plain TCP | 158 MiB/s, 42%; 113 MiB/s, 30% |
| On disk: time with a request in flight | 44% |
| **A leader's time for an upload:** waiting for admission | 42% |
| Waiting for a follower to take a chunk | 33% |
| Waiting for the followers' last chunks and syncs: the quorum; the others | 2%; 11% |
| Waiting for the client's bytes | 11% |
| Waiting for its own disk, and opening the transfers | Under 1% |
| **Why the last were last** | More work on slower machines. Two nodes stored 6.7 and 6.6 GiB against a mean of 5.1, and lost 3.4 and 1.7 cores. The disk's rate limit, which took that for a quota, was on for part of their time. |

## Payload connections on the main job

| Three alternating runs on a quiet VM | Off | On |
|---|---|---|
| 06a8af44 and 0479a549, 35 s | 672@24, 709@22, 607@24 | 545@27, 420@40, 492@32 |
| After 8df3b1ba, switched every 4 s within each run | 791@20, 722@20, 611@22 | 785@22, 780@21, 602@22 |
| After 8df3b1ba, 25 s, between those runs | | 679@22, 583@23, 657@22 |

They lost a quarter on the earlier commit, and nothing in the paired periods now, where they save 0.1 to 0.3 cores per node. I did not find the cause of the earlier loss. Its higher p99 at a lower goodput suggests the disk's rate limit,
which 8df3b1ba changed, and which never started in the later runs. The paired periods cannot show an effect that needs more than 4 s, and the disk drifts by more than the last row differs.

## CPU time

With one group and 16 imports in flight on a quiet VM, a leader takes 1.69, 1.82 and 1.91 CPU-seconds per GiB, and a follower 0.70 to 0.81. **The targets of 1.5 and 0.7 are missed.** Shares of one profile on a loaded machine:

| Step | Leader | Follower |
|---|---|---|
| Sending twice: the kernel's copy; zeroing its pages; the rest of TCP | 19%; 7%; 12% | |
| Receiving: the copy; the rest | 6%; 5% | 12%; 6% |
| Hashing: chunk checksums; the digest | 3%; 3% | 6%; none |
| Go's scheduler and monitor thread | 15% | 28% |

The node copies no byte itself. Small socket buffers, to keep their pages in the cache, cost more: 1.95, 2.01, 2.02. Only passing pages to the socket could remove the leader's first 26%. That needs an acknowledgement for each chunk,
gains nothing with TLS, and gave no measurable gain [before](payload-connections.md#options).

A later count on a loaded machine agrees. For each MiB, the leader made 10 reads, 7 writes and 8 to 12 voluntary context switches. System calls had 68% of its samples: 36% to send, of which 11 copied,
7 allocated pages and 11 ran the receiving side of the loopback interface, and 13% to receive. Sending a chunk's header with its data could save up to 4%. It was not built, because the connection's wrappers pass no vectored write.

## A round trip of 80 ms

On a path of at least 16 ms, the client sends `commit` behind the last byte if the file's turn has come (84b25118). One import on emulated links of 2 Gbit/s sends 33, 33, 31 instead of 30, 29, 29 MiB/s;
the peers' minimum round trip was in the same binary. A connection that breaks during the syncs then has an unknown outcome, which the retry resolves. On a short path that would buy nothing.

**The target of 40 is missed.** Seven round trips remain, and with 0.32 s for two copies on the leader's link they allow 41 MiB/s only if every connection is at its full rate from the first byte. An early `ready` would save another
without breaking its promise, if followers reported their free space with `ACCEPT`. That helps only a series of single imports, which one import of all the files beats, so it was not built.

### A trace of one import

The client timed each step of 15 imports with a mean of 37 MiB, twice, on a machine with a load average near 80. That machine gave 26 and 26 MiB/s, and 22 and 28 with commit 27f157f8,
which has 31 to 33 on a quiet one. So the round trips below are exact, and the transfer is slower than on a quiet machine.

| Step | ms | Round trips |
|---|---|---|
| The last job report of the previous `Import` call | 83 | 1 |
| The check, with its linearizable read | 180 | 2 |
| Until `ready` | 169 | 2 |
| From the first byte until `staged` | 866, 882 | 2, and the transfer |
| Until the result | 84 | 1 |

That is eight round trips; the count above omits the report. The target leaves 0.24 s for the transfer, and the leader's link needs 0.32 s for two copies. So **no transfer rate reaches 40 MiB/s** with this protocol.
The transfer is also below the link's rate: `ss` showed 5.5 to 5.9 MiB in flight on each connection, about 70 MiB/s, with its send buffer at twice `wmem_max`.

| Variant, two runs on that machine | MiB/s |
|---|---|
| Unchanged | 26, 26 |
| `ready` before the followers' answers | 29, 30 |
| That, without the job report | 32, 30 |

Neither was kept. Each gives up a promise, and both together save a seventh of the time, where the target needs a fifth on a quiet machine.

## An urgent job beside a backfill

A trace showed that urgent files waited 2 to 5 s for admission on two of three leaders, and then ran one at a time. The backfill's running uploads had a sixteenth of the weight on the disks, so they did not end.
Seconds for 24 files of 32 MiB beside the main job, twice in each of three runs; alone they take 0.8 to 1.5 s:

| Variant | Runs |
|---|---|
| Unchanged | 1.7, 3.1; 4.1, 4.7; 2.9, 3.8 |
| **An upload queues again, once, for a job with over 8 times its weight** (3757a793) | 1.9, 2.4; 1.9, 2.5; 2.0, 2.0 |
| That, and followers reserve receive buffers for heavy uploads, as for urgent fetches (22d3ee2e, removed in 4fdb3b8e) | 2.5, 5.3; 2.7, 4.7; 3.1, 4.3 |

The chosen variant always ran second on that VM, so I repeated it in both orders on a shared one, with 60 imports in flight: 1.7 four times, against 1.9 to 2.6.
Wrong guess: the reservation, which halved the competing bytes in a test with one heavy upload. Ten of them reserve more buffers than a follower has, which probably explains the loss.
