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
is that a load of one kind cannot use the others' memory. The collector gets it instead. The shares sum to 51/64.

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
- **Searching loads entries.** `FindOffset` loads whole entries of up to 4 MiB, before any charge: 959 MiB at 512 MiB, found in another
  helper's test run. The requests inside the main store are now limited. 12 runs then peaked at 378-400 MiB.
- Waiting for a unary call's half-close reported a cancellation as `invalid_argument`. `sidelog chaos` found it.

## Producers

A fixed small table would hurt a hot group with many writers, and an age limit does not bound M3, which takes a minute. So each worker
computes the largest table size at which all its tables fit, from running sums, and a leader trims through a command (cluster version
2). Applying it depends on the entry alone, and it raises `expired_offset` like any expiry, so a doubtful retry is refused and never
repeated. A leader judges by its own node, so a follower with a smaller budget than its peers can exceed its share. A truncation still
writes the whole table, but the tables' sum is bounded.

## Not covered

- The charges for connections, calls and subscriptions are estimates, not measurements of each object.
- Frames below 256 KiB from peers are bounded per connection, and the peers' connections by count, not by a share.
- The admin can create more groups than the budget holds. The node then warns.

## Independent review

| Finding, on real processes | Result |
|---|---|
| 200 concurrent `UploadStream` calls of 3 MiB: 104 failed with the default budget, 178 with 512 MiB, none with 99022a9. An upload of unknown size got `ready` before any admission, so all sent at once and the waiting pool refused them in the middle of their data. | Such uploads queue for a slot before `ready`. That alone left 8 failures with `-race`, where slow uploads give up their tickets and return together, so an admitted upload now overdraws the waiting pool. The transfer admission bounds that, and the upload limit bounds duplicates that are only hashed. `TestUploadsOfUnknownSizeWaitBeforeTheySend`, `TestAdmittedUploadWaitsEvenIfThePoolsAreFull` |
| By reading: an upload that queued for 10 s behind earlier ones counted as stalled. | Its timeout is 10 minutes. No test. |
| 2,000 idle `Tail` calls filled the calls' share of three 512 MiB nodes for good. `OpenGroup`, `GetStatus` and uploads timed out, so a new client could not truncate. | Other calls get an eighth more, and `ResolveGroups` the reserve. `TestIdleSubscriptionsLeaveRoomForOtherCalls` |
| 400 `AppendStream` calls with one append of 48 KiB in flight each: 151 ended with `overloaded` on the default budget, none with 99022a9. Each waiting stream is charged its window, and up to 64 KiB it fills the small messages' reserve too. | Open. The changelog says to retry, which the Go client does. |
| 100 HTTP downloads at 2 MiB/s: 36 got 503 on the default budget. | Open. The limit of 64 is documented; 99022a9 had 256. |

Found nothing: 60 clients with ordered asynchronous appends of mixed sizes and random timeouts, under pauses of the leader and of both
followers, at 512 MiB and also with `-race` (order, exactly once, outcomes, and every pool empty afterwards); the largest batches beside
small writes at 512 MiB; 20,000 groups, all subscribed, with 1,000 `Tail` calls on the default budget.
- No speed was measured for this entry: neither the cost of the charges and of the scan of each append message, nor the gain of the
  larger heap, nor the full load at `--memory 1GiB`.
