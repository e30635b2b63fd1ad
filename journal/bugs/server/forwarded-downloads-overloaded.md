# Forwarded gRPC downloads were refused instead of getting backpressure

**Found by** a model developer, with a variant of a client tester's script.

**How it showed.** Of 300 forwarded downloads of 16 MiB on three nodes with `--memory 512MiB`, 168 got `overloaded` and 14 `unavailable`.

**Cause.** Each charged its window of 1 MiB to `calls`, which refuses instead of waiting. It waited for `responses` only after the leader had begun to send,
so the leader could take the entry node for a stalled client, and reset the link.

**Fix.** A download waits for all its memory, the window included, before it calls the other node. A follower read with `min_offset` can wait without limit,
and must not hold that memory meanwhile. It first makes the call with a window of 64 KiB and cancels it at the first response, which costs a round trip.

**Tests.** `TestForwardedDownloadsGetBackpressure`, `TestForwardedDownloadsThatWaitForMinOffsetBlockNoOther`.
