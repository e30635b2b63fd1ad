# Degraded nodes

## Problem

A node that was slow but alive kept its leaderships. On 30 machines, 100 ms of delay on one of them raised the cluster's p99 from 35 to
215 ms for as long as it lasted (O1); a thin link, stalls, a read-only `side/` and flapping did the like (O2, O3, O5, O6).

## Who decides

| Option | Verdict |
|---|---|
| The meta leader, from reports | Not built. It may be the slow node or lack a quorum, and reports take 1 s each way out of a budget of 5 s. |
| Each follower campaigns against a slow leader | Not built. One sick observer would depose healthy leaders, and an election stops writes for longer than a transfer. |
| Each node about itself, from its peers' comparisons | Built. One owner of the state, no new message or connection, and the cost depends on the number of peers only. |

An observer compares each peer with its other peers, so a sick observer finds no outlier. A node needs a majority of observers, so one bad
link marks neither end. The price: the node must run and hear its peers for a moment. One that cannot is suspected, and elections replace it.

- **Distance.** Delay counts above the pair's shortest round trip. Zone labels are optional, so they are not used. A link that was always slow is therefore not marked.
- **Hot groups.** Handing over a group that saturates its leader would saturate the next. Exempting the busiest node would be wrong too: `bench` puts its faults on exactly
  that node. The exemption holds only for a load that neither the node nor a peer has carried. A load that grows by less than a quarter in 5 s can still mark its leader once.
- **Return.** A thin link has no symptom once it is unloaded. So the mark lasts 30 s, four times longer on each recurrence, and while payload fetches are overdue.
  A mark that is retracted because many nodes share it does not count: after three disks had filled together, 0.6 s of a full disk cost a node 2 minutes.

## What failed

- Comparing the same quantile on both sides marked the first node of an overloaded cluster, because its peers' reports were 200 ms older. The node's lower tertile is now compared with the others' median.
- Idle peers reported a commit latency of 0, which made every busy disk of a slow kind an outlier. They now report nothing.
- Tolerating slowness on a quarter of the peers marked a node in a model with 12 of 30 slow. It is an eighth.
- I assumed 5 pings a second. The pacer sends more, so the window of 15 samples was under 1 s. A detection that came too early gave it away.
- One exclusion from uploads by most leaders marked a healthy node in 3 of about 25 runs. It now takes three in a minute.
- A process that runs 50 ms in 750 lost one period to each timer between a report and the transfers: the p99 recovered after 6 s. A report now wakes the check, and the mark starts the transfers: 3 to 4 s.

## Measurements

Six nodes, 600 groups, 5,000 small writes/s, fault on the hottest group's leader; six such clusters at once on 32 otherwise idle cores, three runs of each commit.
The p99 before the fault was 27 to 42 ms. That is above the latency target, so imports were throttled to under 30 MiB/s, and goodput says nothing here.

| Fault | p99 from 5 s on without detection (dd085f8), ms | With it (f1979a3) | Marked after, s | Most moves of a leadership, without and with |
|---|---|---|---|---|
| `delay` | 705, 745, 750 | no report (bench failed, cause not kept), 37, 189 | 2-3 | 0, 1 |
| `slow-link` | 381, 257, 142 | 139, 610, 29 | 4-8 | 0, 1 |
| `stall` | 1,335, 709, 700 | 35, 30, 31 | 2-4 | 0, 2 |
| `slow-disk` | 799, 651, 848 | 32, 31, 34 | 1-3 | 0, 1 |
| `full-disk` | timeout, 29, 29 | 31, 28, 29 | under 1 | 3, 1 |
| `unwritable-side` | 30, 31, 30 | 30, 29, 31 | under 1 | 2, 2 |

Pacing kept a thin link's ping delay at 26 to 31 ms, just above the margin, and the pacing of 3105ec7 hid it completely. A link now also
counts as thin if it has a queue at under a quarter of its peak rate. Four clusters at once, 3,000 small writes/s, no failed request and no false mark:

| Fault | p99 before and from 5 s on, ms | Most moves |
|---|---|---|
| `slow-link` without the rate (52d258d), never marked | 27 to 58, 34 to 45, 28 to 73 | 0 |
| `slow-link` | 28 to 38, 28 to 32, 28 to 25 | 2 |
| `delay` | 26 to 43, 29 to 50, 26 to 30 | 2 |
| `flap` | 29 to 36, 27 to 33, 25 to 28 | 1 |
| `stall` | 25 to 52, 36 to 93, 27 to 29 | 2 |
| `slow-disk` | 27 to 42, 36 to 32, 28 to 36 | 2 |
| `full-disk` | 25 to 37, 35 to 31, 28 to 27 | 2, 3, 2 |
| `unwritable-side` | 26 to 33, 28 to 30, 27 to 26 | 2 |

Imports were throttled before the fault again. Single clusters on a busy machine kept their paced 100 MiB/s under `delay`, `slow-link` and `stall`, and under `flap` in one run of two (51 in the other, which had a false mark).

The misses under `delay` and `stall` have one or two bad seconds about 7 s after the fault. The second move suggests that the balancer spreads the hot leaders then, and
a refusal without a hint sent the client to the next replica, degraded or not. It now skips that node. The table is from before that change, whose gain is not measured: one run each on an overloaded machine gave 81 to 135 and 76 to 171 ms.

**Rarely written groups.** Each made one more request to the slow node to learn that it had moved. `Error.node_degraded` now makes all routes to that node stale.
With 12,000 groups under `stall`, the p99 from 5 s on fell from 211 to 36 ms (28 before the fault; one run each, at the same time).

**30 machines, no injected fault.** Machines with 3 cores of steal set the cluster's p99 and were not marked. Later one with 3.2 cores was marked as `slow-disk`, and it did
fall behind. No fault was injected on machines, and no run lasted 30 minutes.

## Review

- **A failed handover blocked its group indefinitely.** Proposals wait during a transfer, and the tick that ended one started the next, to the same follower. A follower with a damaged
  entry ignores the request to campaign. Draining had the same fault, but a mark needs no operator. Since e03cd38 the proposals pass, another follower is tried after 200 ms, and the same one after 10 s.
- **Beside e5d310c.** An old meta leader does not know the mark. With two old nodes of five, it gave a stalling node about one leadership a second, and the node handed each back: it led 0 or 1
  groups instead of 40. Not changed: switching detection off until cluster version 3 would leave it all 40.
- **Wrong guess:** that a mark sustains itself, because uploads leave the node out and its fetches become overdue. Under 200 imports, a stall of 7 s gave a mark of 32 s (one run).
- **By reading:** with three or four nodes, one full disk is the one tolerated symptom, so a second, slow node is not marked.
- `chaos` with the six faults of degraded nodes passed for 75 s with seeds 1 to 3, and after e03cd38, with `drain` and `kill` added, with seeds 4 (three nodes) and 5.

## On 30 machines

Commit 684be75, the full small-write load, imports paced to 700 MiB/s, one run each. The fault began 11 s into a window of 30 s.

| Fault on one node | Marked after | p99 of each second before, ms | For 3 s | After | Failed requests |
|---|---|---|---|---|---|
| 100 ms of delay, 2% loss | 2 s | 30 to 41 | 218 to 242 | 36 to 49 | 0 |
| 100 Mbit/s | 2 s | 37 to 54 | 184 to 249 | 48 to 60 | 0 |

The sent rate stayed near 700 MiB/s. There were 1,068 and 1,020 leadership transfers for about 670 groups per node; the most of one
group was not counted. Imports of up to 18 and 10 s were unfinished at the end, and their cause was not traced. No other node was
marked in these runs, or in four without a fault.

## At 300 nodes, and false marks

Commit 04b1cdb. The model now has random copysets (about 18 peers) and one upload a minute between two peers, which is what
1,060 MiB/s means on 300 nodes. All figures are from that model.

| Problem | Change | Result |
|---|---|---|
| A node with three faulty peers took the cluster for overloaded. With 10 slow and 5 full nodes, 4 of 450 stayed unmarked, in 30 clusters. | Reports carry the counts of the sender's other peers. They decide while under a third of the own peers are affected. | 0 of 450. A slow third of the cluster still marks none. |
| `slow-uploads` needed 3 lags a minute at most peers, so it could not occur. That fits the node of the earlier run that was slow for payloads and kept its leaderships. | The node counts the peers whose uploads it fell behind in a row. | Marked after 8 to 40 s, median 17, in 30 clusters. |
| On a shared disk, the node with the lowest bound was marked as `slow-uploads`. | A lag does not count while the disks of both nodes are at their bound and delay small writes. | No mark in 30 minutes. Beside idle disks, as under a quota, it is still marked. |
| Sibling, by reading: a busy leader throttles its link and answers pings late, which is the evidence for `slow-link`. | Its ping delay while the link is idle joins the reference. | No mark. |

- **Failed first:** a vote between the peers with a lag in the last minute and those with a timely upload in the last 10 s. The unequal windows marked
  7 of 45 nodes in 2 minutes when a tenth of all uploads lagged. A streak counts only lags at peers that saw none elsewhere. In 10 minutes on 300 nodes
  it marked none at lag shares of 2, 5 and 10%, and one node at 30%.
- **Not changed:** uploads still leave a throttled follower out for 5 to 20 s. Waiting for it instead would let one node with a quota set the pace of a
  saturated cluster. The price of the new rule is that such a node keeps its leaderships there.
- The cause of the other false mark, under `flap`, was not recorded.

## The third move, and the late bad seconds

- **Three moves.** Only balancing by record rate had a cooldown, so balancing by count could move the same group again. The controller's simulation
  reproduces it (seed 5 of 12). Since 580883b every balancing transfer starts the cooldown, and so do two elections in a minute.
- **Bad seconds after a second move,** by reading. The former leader names its successor before that has won. The successor refused without a hint, and the client
  went on to the next replica. It skipped a degraded one only for 30 s after a refusal from it, which a client with few groups may never get.
  Since 4616e4b it stays with a named node for 100 ms.

With both changes: six nodes, 600 groups, 6,000 small writes/s, four clusters at once at a load average above 100, one run each. No request failed,
and no other node was marked. The noise hides a p99 ratio of 1.5, so the slowest write is the better evidence: one that reaches the faulty node takes 100 ms or more.

| Fault | Marked after, s | p99 before and from 5 s on, ms | Slowest write from 5 s on, ms | Most moves |
|---|---|---|---|---|
| `delay` | 2 | 61, 41 | 83 | 2 |
| `stall` | 3 | 67, 42 | 84 | 2 |
| `slow-disk` | 2 | 57, 40 | 82 | 2 |
| `full-disk` | 0 | 67, 41 | 87 | 2 |

Single runs of `delay` and `stall` before the changes passed too, so the client's gain is not measured.

## A handover behind a backlog

One cluster at a time, with 2,000 groups, 20,000 small writes/s and 150 MiB/s, at a load average of 30. One run each, none with a false mark or a third move:

| Fault | p99 before and from 5 s on, ms | Failed requests |
|---|---|---|
| `flap` | 29, 41 | 0 |
| `slow-link` | 24, 23 | 0 |
| `stall` | 25, 22 | 0 |
| `delay` | 18, timeout | **19,824** |

Under `delay` the node was marked after 1 s, but its 323 handovers ended 3 to 14 s after the fault, in bursts. The cause is inferred from that timeline:
TCP with 100 ms and 2% loss carries less than the hot groups write, so the transfers wait behind a backlog. Each that timed out after 2 s admitted
more writes, and two timeouts excluded both followers for 10 s.

| Attempt | Failed requests in two runs |
|---|---|
| Restart such a transfer twice, without admitting writes (762cdaa) | 0 and 7,397 |
| Also continue with the follower that has the most entries (dd33371) | 25,960 and 11,168, with 230 and 66 elections, and once a third move |

Both showed no gain and were removed. At 6,000 writes/s, and on 30 machines, the fault did not occur.

### Trace

Each transfer's steps, and the node's sockets, in one run with 20,568 failed requests:

| Seconds after the fault | Event |
|---|---|
| 2.3 | The mark; 326 transfers start. |
| 2.5 to 3 | 220 successors are elected. Their former leader still leads, by its own state. |
| 4.2 and 6.4 | The hottest group's transfers time out, without a request to campaign: its last entries stay unacknowledged. |
| 6 to 10 | The former leader learns of those elections. 77 groups stay with it. |

The guess above had the wrong direction. The node's own connections carried about 300 KB/s and queued at most 360 KB, or about a second. Messages *to* it took
3 s and more. It also follows other hot groups, so the likely queue is their appends, which share a connection with the acknowledgements and votes that a transfer needs.
The peers' sockets were not sampled. Each handover of a hot group adds to that traffic.

### Options

| Option | Verdict |
|---|---|
| Request the campaign without waiting for the acknowledgement | Not built. It still waits for the outgoing queue, which grows with the number of clients. |
| Votes and acknowledgements on another connection | Not built. The last entries still wait, and it adds packets or a dial over the faulty link. |
| The leader steps down | Not built. If no follower can win, it is elected again and repeats that. |
| The followers elect a successor 0.5 s after they see the mark (1711cfd) | Built. It needs one ping reply from the faulty node, and no new message. |

The objection under "Who decides" does not apply, because the leader marks itself. The followers discard its envelopes for at most 1.5 s, once in 10 s, and use
the ordinary pre-vote, so the longest log wins in the next term. Only a healthy majority does so: a draining winner would hand the group back. These count as
elections, not as transfers. 1,500 seeds of the random simulation with degraded nodes had 292 such attempts and no violation.

The replaced leader holds its requests for seconds and redirects none, so each group waited 1 s for a probe of its own. Since ffa8221 one such probe makes
all routes to the node stale, and the other groups probe after 200 ms. HTTP clients and stubs still wait until the leader steps down, which took up to 7 s after the mark.

| Change, two runs each | All groups have a new leader, s after the fault | Last abandoned attempt, s | Failed requests |
|---|---|---|---|
| The followers' election alone | 3, 3 | 6.5, 4.5 | 0, 0 |
| With the client's change | 3, 3 | 4, 3.5 | 0, 0 |

### Result

`bench --fault delay --import-rate 150 --disk-probe 0` on a memory file system, one cluster at a time. No request failed, and no leadership moved more than twice.

| Load average at the end | p99 before and from 5 s on, ms | Slowest write from 5 s on, ms | Longest wait, s | Elections |
|---|---|---|---|---|
| 46 | 7, 7 | 17 | 2.6 | 324 |
| 59 | 21, 18 | 78 | 2.4 | not kept |
| 72 | 15, 14 | 61 | 2.7 | 324 |
| 84 | 15, 65 | 169 | 2.4 | 184 |
| 117 | 46, 78 | 196 | 0.7 | 0 |
| 168 | 69, 153 | 387 | 1.1 | 0 |
| 240 | 183, 238 | 494 | 1.0 | 0 |
| 289 | 74, 205 | 393 | 1.5 | 292 |

Four runs miss the ratio of 1.5. Other programs competed for the cores: in the run at 84, the p99 was back at 15 to 23 ms, and then rose while the nodes' CPU time halved.
The ratio still needs a quiet machine. No request failed either with CUBIC instead of BBR, with 8,000 groups at 40,000 writes/s, in 92 s of the fault with `--memory 512MiB`,
or under `stall`, `slow-disk` and `slow-link`.

**`full-disk` beside free space** was the hold time: the reason kept its last evidence. Since 6714c1b it also says how old that is, and when the node returns.

## Review of the takeovers

With 24,000 leaderships on 8 workers, the paced transfers need 1.2 s. After 0.5 s the followers took over the remaining 10,700 groups within 200 ms.
A group without new entries now waits while transfers from its leader's store still arrive, for at most 10 s. Busy groups keep the 0.5 s.

If the transfer and the takeover both failed, each attempt stopped the commits for 1.5 s, every 10 s. The interval now doubles within a term, up to 80 s:
4 attempts in 120 s instead of 12. A follower still joins another's attempt after 10 s, so that their intervals need not agree.

Before cluster version 3 no node acts on the mark. Gating only the ping's bit would let two degraded nodes return leaderships to each other.

## The resulting thresholds

| Cause | Evidence | Look for |
|---|---|---|
| `delay` | Pings take 25 ms longer than their shortest round trip for 2 s, or 150 ms longer 5 times in 30 s | Congestion, packet loss, CPU throttling, swapping |
| `flapping` | 2 outages in a minute, without a restart | A faulty link, long pauses |
| `slow-link` | The link has a queue for 2 s, at under a quarter of its earlier rate. Its ping delay while idle does not count. | A renegotiated or shared link |
| `slow-uploads` | It falls behind the other replicas of uploads 3 times in a minute, or those of 4 peers in a row. Lags do not count while both disks throttle uploads to protect small writes. | A thin link, a disk's throughput quota |
| `slow-disk` | Commits take 25 ms for 2 s, 150 ms 5 times in 30 s, or 2 s once | A failing or shared disk |
| `full-disk` | `SPACE` is not `ok` | Full disks |
| `failed-writes` | Writes of side files fail, or take 2 s | The node's log, a read-only file system |

The latencies and counts apply on top of three times the other nodes' value. The first four causes need a majority of
the node's peers, and at least two. If more than an eighth of the nodes are slow too, judged by its peers and theirs, the cluster is overloaded, and the node
is not marked. Neither is a node whose groups bring it more load than it or its peers have carried.
A delay that has been there since the peers started, or for a day, counts as distance; use `node drain` for such a node.

The mark ends 30 s after the last evidence, once the node has caught up, and leaderships then return gradually. A
recurrence within 10 minutes makes that wait four times longer, up to 32 minutes. A restart clears the mark.

## Thirty minutes at the full load

`sidelog bench --groups 20000 --small-rate 150000 --duration 30m` on ca43623, one run, with a test suite on the same disk for the first 9 minutes.
No node was marked, no leadership moved, no request failed, and `verify` found no error. Goodput was 394 MiB/s (212 to 499 per 2 minutes) at a p99
of 33 ms, and the largest RSS 2,090 MiB. Leaders omitted a slow follower from uploads at least 10 times.

## Nodes that are throttled alike

Each process ran for 30 of every 100 ms, by signals. Two nodes whose periods are in phase see no delay between them, and 70 to 100 ms at a third, so they agree that it is the outlier.
The rule "a sick observer finds all peers slow" does not hold for a periodic fault.

| Option | Verdict |
|---|---|
| Jitter the pings | A throttled observer sends only while it runs, so the phases still decide. |
| The lateness of the detector's own timer | Its period of 200 ms is a multiple of a cgroup's, so it has one phase too. |
| A permanent timer of 10 ms | It would wake every idle node 100 times a second. |
| **Chosen:** that timer for 200 ms after each delayed ping | Twice the observer's median pause joins its reference. |

Four sets of phases for 10 s each, one run: before, 1 of 3 and 2 of 5 nodes were marked, and now none. A single node that ran for 15 of 100 ms was still marked.

## Two faults that no ping shows

- **A leader that cannot forward payloads.** The evidence is a series of uploads, over 3 s and without a success, each of which lost two voters that the failure detector calls healthy.
  One voter may be at fault itself. The node's upload handler could not count them, because a client's broken stream has the same error code.
- **A stalled reader of the log** blocked every goroutine that logs. An asynchronous log would lose the last lines of a crash, and the audit line must precede its request.
  So a line is still awaited, but only for 0.5 s, and not at all while another is overdue. An audited request is refused after 4 s.

## Disks that become slow together

With syncs of 480 to 750 ms on all three nodes, up to 12% of HTTP writes failed, in this release and in a8ff57eb alike. The hand-overs for payloads and logs had no part in it.
Every run with a failure had a `slow-disk` mark, whose reference was 0 to 3 ms. A commit yields at most four samples, so the fastest of the slow disks filled its series first, and handed over to the slower ones.
A node's reported median is now at least its latest sample. That mark occurred in 3 of 8 runs before, and in 0 of 7 after.

With syncs of 750 ms, a commit can still exceed the stall threshold of 2 s. Those nodes handed over in 3 of 6 runs, which failed 2 to 13% of the writes, because an election then outlasts an HTTP request's 8 s.
One more run had a `slow-uploads` mark. So the change removes a wrong mark, but these runs show no lower share of failures.

Trials of the other mechanisms on real processes:

| Fault | Result |
|---|---|
| Nobody reads a node's log | 96 truncations succeeded, the slowest in 1.7 s. The node handed over, and SIGTERM stopped it. |
| A proxy discards a leader's large writes | Its uploads succeeded at a new leader after 21 s. If the proxy also discards a chunk's header, which is a packet of its own, the first evidence takes 30 s, and the CLI has timed out by then. |
| All nodes stopped for 70 of 100 ms, or 75 of 93 | No mark in 3 runs; a8ff57eb marked a node in each. |
| All nodes stopped for 140 of 163 ms | One mark, for spikes, which an observer's own pauses do not excuse. No write failed. |
| One node stopped for 140 of 163 ms; for 75 of 93 | Marked. Not marked on a busy host, where a8ff57eb marked it for 28 ms. |
