# One memory budget

## Problem

Every queue had a limit, but the limits did not add up to anything, and gRPC's own buffers were outside them. Cases M1 to M4 were
reproduced on three real processes. The table has the largest node's peak RSS (`VmHWM`). "After" ran with `--memory 1GiB`.

| Case | 99022a9 | After | Test (scaled down, at 512 MiB) |
|---|---|---|---|
| M1: 1,000 unread `Subscribe` streams | 4,720 MiB | 295 MiB | `TestUnreadResponsesStayWithinTheBudgetAndBlockNoReader` |
| M1: 1,000 unread `Read` calls of 3 MiB | 3,222 MiB | 272 MiB | the same |
| 1,000 unread `ReadRecord` calls | 898 MiB; another reader waited 60 s | 392 MiB | the same |
| 1,000 unread HTTP downloads | 416 MiB; another reader waited 60 s | 252 MiB | the same |
| M2: 8 calls of 4.5 million empty elements to each of 5 methods, then 2,000 batches of 500 KB | 26,200 MiB | 261 MiB | `TestLargeRequestsAreChargedBeforeTheyAreDecoded` |
| M3: 1,100 clients append once to 4,000 groups | 3,417 MiB | 707 MiB | `TestProducerTablesShareOneBudget` |
| M3: bytes that a node writes per truncation afterwards | 77,951 | 3,517 | |
| M4: 1,124 idle connections under 1,024 descriptors | 925 descriptors in use when a request next got through | Under 512 | `TestIdleConnectionsExhaustNoDescriptors` |
| 20,000 idle groups, default budget, RSS after 80 s | 308 MiB | 337 MiB | |

The "after" column includes the segment log and the other changes of the same hour. The idle figures are single points on the
collector's sawtooth; the peaks of the three nodes were 281-313 and 286-354 MiB.

## Shares

Fixed shares, not one shared counter: a reserve then needs no policy, and a holder of one share never waits for the same one. The cost
is that a load of one kind cannot use the others' memory. The collector gets it instead. The shares sum to 51/64. For clients this was wrong; see "Backpressure instead of refusals".

## Requests

gRPC reads a unary message before any interceptor, and opens the stream's window to the message's size as soon as it has the header.

| Option | Why not |
|---|---|
| Charge the window in a tap handle | The tap runs on the connection's reader. It cannot wait, and refusing would reject a burst of 200 tiny calls. |
| A 64 KiB window | 4,096 streams still hold 256 MiB, and an `AppendStream` would move 64 KiB per round trip. |
| Count in the buffer pool | The pool does not know the stream, and gRPC drops the buffers of cancelled streams without returning them. |
| Parse HTTP/2 in a wrapper of the connection | A second framer, and gRPC pools read buffers only for a bare TCP connection. |
| **Read the message header ourselves** | Chosen. The stream behind `ServerTransportStreamFromContext` has exported `ReadMessageHeader`, `Read` and `WriteStatus` methods. They are not in gRPC's public interface, so an upgrade can break the type assertion, and then every gRPC test fails. |

None of the rejected options was built. A stream that waits for a header holds nothing, so idle streams cost no window.

Wrong guess: that an upload could hold its window's charge while it waits. 200 headers at once were refused at 512 MiB. A goroutine now
reads ahead, and charges the window only if data does arrive (`TestUploadsThatSendNoDataHoldNoWindow`).

## Responses

A message's last buffer has a pool of its own, so gRPC's `Free` releases the charge. A queued response can be dropped only by closing
the connection, since the status queues behind it. Holders time out only while somebody needs their pool, so a paused consumer is
otherwise left alone. A page grows its charge record by record and ends where it cannot.

What failed:
- **A leak in the safety net.** gRPC drops a message without `Free` if the stream is reset at that moment, so each message has a
  `runtime.AddCleanup`. Its argument reached the stream, and through that the message, so evicted responses were never collected:
  1,481 MiB at a budget of 1 GiB while all counters looked right. The test now checks the heap after a collection.
- **FIFO alone starves.** 400 stalled readers were evicted a few at a time, and the test with one good reader behind them took 44-49 s.
  A wait is now refused after 4 s: 14 s.
- **Searching loads entries.** `FindOffset` loads whole entries of up to 4 MiB, before any charge: 959 MiB at 512 MiB, found in an unrelated
  test run. The requests inside the main store are now limited. 12 runs then peaked at 378-400 MiB.
- Waiting for a unary call's half-close reported a cancellation as `invalid_argument`. `sidelog chaos` found it.

## Producers

A fixed small table would hurt a hot group with many writers, and an age limit does not bound M3, which takes a minute. So each worker
computes the largest table size at which all its tables fit, from running sums, and a leader trims through a command (cluster version
2). Applying it depends on the entry alone, and it raises `expired_offset` like any expiry, so a doubtful retry is refused and never
repeated. A leader judges by its own node, so a follower with a smaller budget than its peers can exceed its share. A truncation still
writes the whole table, but the tables' sum is bounded.

## Independent review

| Finding, on real processes | Result |
|---|---|
| 200 concurrent `UploadStream` calls of 3 MiB: 104 failed with the default budget, 178 with 512 MiB, none with 99022a9. An upload of unknown size got `ready` before any admission, so all sent at once and the waiting pool refused them in the middle of their data. | Such uploads queue for a slot before `ready`. That alone left 8 failures with `-race`, where slow uploads give up their tickets and return together, so an admitted upload now overdraws the waiting pool. The transfer admission bounds that, and the upload limit bounds duplicates that are only hashed. `TestUploadsOfUnknownSizeWaitBeforeTheySend`, `TestAdmittedUploadWaitsEvenIfThePoolsAreFull` |
| By reading: an upload that queued for 10 s behind earlier ones counted as stalled. | Its timeout is 10 minutes. No test. |
| 2,000 idle `Tail` calls filled the calls' share of three 512 MiB nodes for good. `OpenGroup`, `GetStatus` and uploads timed out, so a new client could not truncate. | Other calls get an eighth more, and `ResolveGroups` the reserve. `TestIdleSubscriptionsLeaveRoomForOtherCalls` |
| 400 `AppendStream` calls with one append of 48 KiB in flight each: 151 ended with `overloaded` on the default budget, none with 99022a9. Each waiting stream is charged its window, and up to 64 KiB it fills the small messages' reserve too. | Fixed below (M5). |
| 100 HTTP downloads at 2 MiB/s: 36 got 503 on the default budget. | Fixed below (M7). |

Found nothing: 60 clients with ordered asynchronous appends of mixed sizes and random timeouts, under pauses of the leader and of both
followers, at 512 MiB and also with `-race` (order, exactly once, outcomes, and every pool empty afterwards); the largest batches beside
small writes at 512 MiB; 20,000 groups, all subscribed, with 1,000 `Tail` calls on the default budget.

## Backpressure instead of refusals (794f207)

The design above, released as e5d310c, refused ordinary clients while most of the budget was free. This section replaces its request
pools, read-ahead goroutine, upload slots and 4 s limit on waits. Three real processes, default budget, one run each on a busy machine;
the cells count failed clients.

| Load on one node | 99022a9 | e5d310c | Now | Peak RSS now |
|---|---|---|---|---|
| M5: 400 streams, one append of 48 KiB in flight each | 0 | 161 | 0 | 406 MiB |
| M5: 2,000 batches of 500 KB to one group | 1,709 (at 2,495 MiB) | 1,878 | 0 | 1,147 MiB |
| M6: 3,000 connections | 0 | 956 | 0 | 133 MiB |
| M6: `/metrics`, `status` and `truncate` after 5,000 connections | fail | fail | work | 190 MiB |
| M7: 300 HTTP readers of 32 MiB at 5 MiB/s | 44 | 172 | 0 | 1,192 MiB |
| M8: a pause of 3 s beside 20 replays | 0 | 1 | 0 | 400 MiB |
| 4,000 streams of 256 B appends | 0 | 1,696 | 0 | 336 MiB |
| 1,000 HTTP appends of 100 KiB | 765 | 0 | 0 | 572 MiB |
| 400 Go clients; 400 uploads of unknown size; 1,000 reads of 1 MiB | 0 | 0 | 0 | 562, 557, 1,748 MiB |
| 8,000 unary appends of 8 KiB to one group | 1,766 | 2,362 | 1,306 | 308 MiB |

The last row is the group's limit on uncommitted bytes, not the budget. In the first, a 256 B probe's p50 went from 7 to 19 ms (99022a9:
6 to 9 ms), with three other cases running on the same disk.

**One ledger.** Five shares became one, whose pools have small reserves and borrow the rest. Bulk callers can wait, so they borrow only
three quarters; the remainder is for what cannot wait. The scheduler's queue was not used: it has no growing charge, no borrowing
between resources and no refusal, and it allocates a permit per request.

**The window is the price of waiting.** 2,000 waiting batches fill 1 GiB of 512 KiB windows whatever is charged for them.

| Option | Result |
|---|---|
| Charge the bytes that have arrived | The client decides how many those are. Not built. |
| Stop reading the socket | gRPC interleaves all streams of a connection, so no message would complete. Not built. |
| 64 KiB for every stream | One message per round trip for uploads and append streams. Not built. |
| Insert `WINDOW_UPDATE` frames in a wrapper | Needs a second framer on the write path. Not built. |
| **64 KiB, raised per stream in gRPC's `inFlow`** | Chosen. It writes two unexported fields through reflection, and has a contract test. |

**Timeouts.** Any failed attempt used to count as a shortage, even a page that merely ended early, and every late holder was ended. Now
a waiter must have waited 1 s, and holders are ended oldest first until it fits. Without the 4 s refusal, FIFO would again put a good
reader behind hundreds of stalled ones, so a starving queue is served from both ends.

**Connections.** An idle plaintext gRPC connection measures 20.6 KB, a quarter of its former charge.

What failed:
- Uploads of unknown size held their first message while they queued for admission, and admitted uploads waited for that memory until
  they were ended as slow. Admitted uploads now go first.
- A download's time slice first counted wall time. In one starved run, none of 400 unread downloads stalled within 30 s, presumably
  because they shared a slow disk. The slice now counts the client's time.

Speed, 2c17528 against 59d1938, three alternating runs on a quiet 32-core machine, windows of 4 to 6 s:

| | Before | After |
|---|---|---|
| Peak small writes, 200 groups, 1000/s | 1,076, 1,205, 1,201 | 1,176, 1,210, 1,239 |
| p99 at 150,000 writes/s, ms | 11.5, 8.8, 10.0 | 11.0, 8.9, 9.0 |
| Import goodput with the defaults, MiB/s | 782, 791, 712 | 810, 691, 704 |

The goodput ranges overlap, and the median is 10% lower; these runs cannot tell that from noise.

## Garbage on a starved machine (M9)

Busy loops on four cores did not reproduce it (24 runs, at most 400 MiB). Nodes at `nice 12` beside busy loops on ten cores did: 4 of 8
runs exceeded 512 MiB, up to 598, and the new pools alone reached 725. `gctrace` showed mark phases of 400 to 600 ms with almost no
assists, as when the runtime's CPU limiter is on, and the heap growing from 196 to 528 MB within one. Every charge was right; the excess
was garbage. Large allocations now check the runtime's size, at most once per millisecond, and above a ceiling wait for a collection.
The first 18 runs under the same starvation peaked at 386 to 411 MiB.

`TestCatalogSurvivesCompaction/sideloaded` has another cause. It makes 2,000 catalog changes in sequence, each with two synced commits:
10 ms per change on a busy machine and 85 ms on the starved one, against a timeout of 2 minutes. Growing the log by creating and deleting
groups instead was no faster, and timed out too. The test now fails after a fixed number of changes without a compaction, and gives
each step of 200 changes its own timeout.

## Review of the ledger

| Finding | Evidence | Fix |
|---|---|---|
| Small requests counted against the limit for large ones, and always went first. | `--memory 512MiB`, 400 streams of 48 KiB appends: a batch of 500 KB waited 14 s, until its deadline. e5d310c took 0.1 to 1.3 s, after ending 319 streams. | Own pools for large requests and new uploads: 0.1 to 0.3 s, and no stream ended. Promoting a starved waiter was not built, because stalled large requests would fill the room of small ones. |
| Eviction saw progress only once per message, and reset consumers that were reading. | `TestPausedConsumerSurvivesSlowReplays`, 8 copies on 2 busy cores at `nice 10`: 4 of 32 failed. The victims had been receiving one record of 1 MiB for 4 to 9 s. | Each 256 KiB that is sent counts: 0 of 32. The machine's other load varied. |

`growWindow` stays. gRPC 1.86 has no public window size per stream. The function takes gRPC's own mutex and raises `limit` and
`pendingUpdate` equally, so `onData` and `maybeAdjust` see the same quota until the update is sent. A renamed field fails the contract test.
An `AppendStream` keeps its larger window until it ends, so beyond about 150 such streams further ones stay at 64 KiB.

Two changed tests had lost assertions, which are restored: that a closed connection returns its charge, and how many connections the limit admits.

## Peers

| Gap | Evidence | Fix |
|---|---|---|
| Each connection held one frame of up to 256 KiB outside the budget. | `TestFramesOfManyPeersShareOneBudget`: 100 peers held 25 MiB, where the share is 8 MiB. 1,000 would hold half of the minimum budget. | A ledger replaces the semaphore, and frames above 32 KiB are charged. Those under 256 KiB have a reserve, so stalled large frames do not block them. |
| A leader trimmed producer tables by its own budget alone. | `TestLeaderTrimsProducersForAFollowerWithASmallerBudget`: 6.8 times the follower's share. The bound was the sum of its peers' shares, 32 MiB each. | Pings carry the size at which a node's tables fit, and a leader takes the lowest of its members. Older nodes send 0, which means no limit. |

A flag for "memory is full" was rejected: it would empty the tables of a node that is full for any other reason. The price of the
reserve is that a node with the minimum budget receives one frame of 4 MB at a time instead of two.

Before these fixes, neither gap took a small cluster past its budget. A stalled node with 512 MiB among five with 8 GiB peaked at
384 MiB under a flood of batches. Five nodes with 512 MiB, of which three were killed under a flood of records, peaked at 379 MiB.

## Not covered

- The charges for calls, subscriptions, and TLS and HTTP connections are estimates.
- Frames of up to 32 KiB are bounded per peer connection. Charging them would queue heartbeats behind a stalled peer.
- A follower's entries keep their whole frame in memory until they are applied.
- New groups are refused on a full node, but moved replicas and replicated cursors are not.

## The resulting shares and timeouts

### Shares

Each kind of buffer has a fixed share, so no client can take the memory of replication, elections or recovery.

| Share | Of the budget | Holds | When it is full |
|---|---|---|---|
| Clients | 23/64 | Connections, calls, requests, responses and downloads | Backpressure |
| Appends | 2/64 | Accepted appends without an answer | Backpressure |
| Uploads | 7/64 | Chunks of sideloaded records | Backpressure |
| Peers | 8/64 | Frames and chunks to and from other nodes | Backpressure; Raft resends what is dropped. |
| Backlog, catch-up, main store | 2/64, 2/64, 6/64 | Unsynced entries, entries for lagging followers, caches and indexes | Backpressure |
| Producers | 1/64 | The groups' producer tables, beyond 16 producers each | The largest tables forget their oldest producers, on all replicas of their groups. |

The clients' share grows with any budget, and the others up to a budget of 2 GiB. The remaining fifth, and whatever the shares do not
use, is for the replicas, the runtime, garbage, and 64 KiB for each peer.

While a node's live memory exceeds three quarters of its budget, new groups on it and new cursors in the groups that it leads are
refused with `overloaded`. It still accepts replicas that move to it, and the cursors that its leaders replicate, so give all nodes the same
budget. A node that cannot hold its replicas logs `the node needs more than its memory budget`.

### Clients

gRPC and HTTP use the same pools, which `sidelog_memory_used_bytes{pool}` shows. Each has a small reserve, and borrows from the rest of the share.

| Pool | Holds | When it is full |
|---|---|---|
| `connections` | 80 KiB per connection; 32 KiB for gRPC without TLS | See below. |
| `calls` | 16 KiB per call and 32 KiB per stream. 64 KiB more for an upload, and while a gRPC message waits or a stream's is handled. | `overloaded` |
| `control_calls`, `peer_calls` | The same for control calls and for other nodes | `overloaded` |
| `subscriptions` | 32 KiB per stream, 400 bytes per followed group | `overloaded` |
| `requests`, `uploads`, `peer_requests` | Messages, from before they are read | Backpressure |
| `large_requests`, `new_uploads` | The same for messages above 64 KiB, and for uploads that are not admitted yet | Backpressure |
| `upload_prefixes` | The start of an upload that is small or of unknown size | The upload waits before `ready`. |
| Pools named `forwarded` or `relayed` | Messages, prefixes and responses of the calls that other nodes forward | As for a client's own call |
| `windows` | 448 KiB per stream that has sent 128 KiB within 0.5 s | The stream keeps a flow-control window of 64 KiB instead of 512 KiB. |
| `large_windows` | 1.5 MiB more per upload that has sent 1 MiB within 0.5 s | The upload keeps 512 KiB instead of 2 MiB. |
| `responses` | Responses until they have left the process, and 1.1 to 5 MiB per download | Pages get shorter, downloads run in time slices, and reads wait up to 2 minutes. |
| `reports` | `/metrics`, profiles, the status page and HTTP lists of groups | Backpressure |

Waiting costs memory too. With the default budget about 5,000 gRPC requests can wait at a node, and with the minimum about 1,000.

### Stalled clients

A client may pause for as long as nobody needs its memory. Once another call has waited 1 s for a pool, or was refused by it, the
holders that are furthest beyond these timeouts are ended until that call fits:

| Holder | Timeout | Result |
|---|---|---|
| A request that is partly sent | 5 s, plus 1 s per MiB | The call ends with `overloaded`. |
| A request that is being handled, while its pool serves no waiter | 10 s; 10 minutes in an upload | The call ends with `overloaded`, and an unknown outcome. |
| A response that is not read | 5 s, plus 1 s per MiB that is queued, and at least 5 s since the last 256 KiB was sent | The connection is reset, with all its calls. |

The Go client retries and resumes in each case. `sidelog_evictions_total` counts them.

### Connections

Beyond `--max-connections`, the descriptors or the pool, a connection answers requests for records with `overloaded`. It still serves
control calls: `/metrics`, health checks, status, the `Cluster` service, and commands such as truncation. It is closed within 4 s of
its last control call, and after 30 s at most.

### Garbage collection

A node runs with `GOGC=400` under a soft limit. A busy node raises that limit towards its budget, so that it collects rarely. An idle
node lowers it to 448 MiB of RSS, or to between 1.5 and 3 times its live heap. If the collector falls behind, as on a machine that is
short of CPU time, reads and large requests wait for it. `GOGC` or `GOMEMLIMIT` in the environment replaces this policy: the shares
still apply, but garbage can then exceed the budget.

### File descriptors

The limit on open files (`ulimit -n`, at least 256) is divided too: a quarter for client connections, a sixth for connections from
other nodes, a sixteenth for downloads, and an eighth for connections that are not admitted yet. The rest is for files and for connections to other nodes. When
too many connections are silent, in their handshake or refused, the oldest is closed once it is 300 ms old.
