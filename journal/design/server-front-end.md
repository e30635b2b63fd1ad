# The server front end: one port, streams and flow control

## Problem

One address serves gRPC, HTTP/1.1 and the peer protocol. The front end must pass about 333,000 appends/s and
350 MiB/s of uploads per node, and 200 concurrent uploads must fit beside everything else in 512 MiB.

## One port

- gRPC's `ServeHTTP` behind `net/http` was ruled out without a measurement: it has no static flow-control windows.
- The usual multiplexer reads the first bytes and replays them through a wrapper. The wrapper hides `*net.TCPConn`,
  which costs the peer transport `writev` and gRPC its pooled read buffer. `MSG_PEEK` leaves the socket untouched.
  The price is that no wrapper sees `Close`, so connections are counted in gRPC's stats handler and in
  `http.Server.ConnState`.
- Under TLS, curl and browsers offer `h2` too, and would reach the gRPC server. Preferring `http/1.1` in ALPN
  separates them, because gRPC clients do not offer it.

## Windows and buffers

The front end was measured alone: a temporary node that answers appends at once and discards uploads, with the client
in the same process, on one loopback connection. 32 cores shared with other work (load average 9 to 14), three
alternating runs. CPU is client plus server. Appends are 256 B, 100 per message; upload messages are 256 KiB.

| Variant | One append stream, 1000/s | One upload, MiB/s | 64 uploads, MiB/s | CPU of 64 uploads, s/GiB |
|---|---|---|---|---|
| Chosen: 512 KiB window, 256 KiB socket buffers, own pool | 617, 794, 853 | 820, 977, 1001 | 1196, 1126, 1197 | 2.9, 3.0, 3.0 |
| 2 MiB window | 858, 861, 820 | 1701, 1164, 1746 | 1090, 1298, 1209 | 3.0, 2.7, 3.0 |
| 32 KiB socket buffers (gRPC's default) | 831, 808, 848 | 907, 854, 1020 | 790, 758, 842 | 3.9, 4.0, 3.6 |
| gRPC's default pool for received frames | 840, 819, 857 | 1067, 1054, 1013 | 1146, 1184, 1214 | 3.1, 2.9, 2.9 |

- An append costs 3.6 to 4.1 us of CPU for both ends in every variant.
- Large socket buffers gain about 45% with many uploads.
- A 2 MiB window speeds up a lone upload, but 200 uploads that wait for the disk could then buffer 400 MiB instead of
  100 MiB. The smaller window stays, and a stream now starts with 64 KiB (`memory-budget.md`). It caps one upload at 512 KiB per round trip, which matters on a long path.
- Wrong guess: zeroing in gRPC's default pool would be visible. For received frames it is not. The own pool is kept
  for its size classes: the default has none between 32 KiB and 1 MiB, so a 256 KiB message occupies 1 MiB.

## Budgets

Decoding a whole message in place and releasing its budget at once would save allocations. It was rejected because
one request for a group without a majority would pin its whole message, and a few such messages would stall every
other group on the stream. Budgets are per request, and the node's share is returned before the response is sent, so
a client that stops reading blocks only itself.

## HTTP redirects

A follower keeps naming a dead leader until the failure detector fires, and a client cannot recover from a redirect to
it. The node therefore probes `/healthz` of the target first, and otherwise waits for the election. Chunked bodies are
relayed instead of redirected, because their source is usually a pipe.
