# Idle HTTP tails took the memory of appends

**Found by** an independent model tester of the clients.

**How it showed.** With default settings a node accepted 3,465 HTTP tails, and then refused every `AppendStream` message with `no free memory for 65618 more bytes of calls`.

**Cause.** Each tail held 16 KiB of `calls`, so the tails used up that pool's reserve as well as all unreserved bytes. Forwarded `Subscribe` calls and idle
`AppendStream` calls could do the same. An idle call is never evicted.

**Fix.** A tail, and its call to another node, is charged to `subscriptions` alone: 32 KiB like a `Subscribe` call, instead of 48 KiB. That pool leaves one unit of
the unreserved bytes free, for new connections, and `connections` a quarter of a unit. A new `AppendStream` is refused unless `calls` has that quarter free.
The node closes the connection of a tail that it refuses. A separate pool for the streams' messages was rejected: a shortage of `calls` would then
no longer evict stalled streams.

The cost is that a node accepts fewer tails, and forwarded ones count against the 15 units of `subscriptions`.

**Tests.** `TestIdleHTTPTailsLeaveRoomForAppends`, `TestIdleAppendStreamsLeaveRoomForAppends`.
