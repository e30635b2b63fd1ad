# Payload transfer

## Problem

200 imports of 8-64 MiB are in flight, and each must reach a quorum's disks before Raft sees its reference. Memory must
stay bounded (I8), and neither a slow client nor a slow follower may hold up the rest. Code: `internal/transfer`.

## One stream per connection

A multiplexed bulk connection needs credits of its own and a copy out of a shared read buffer. With one pooled
connection per stream, TCP's window is the credit, a chunk is read straight into the aligned buffer that goes to the
disk, and the connection's lifetime is the follower's pin. The cost is one socket per upload and follower until the
commit. Only fan-out was built; chain forwarding would halve a 3-replica leader's egress and was not measured.

The leader hashes the stream itself and sends the manifest before its own sync. Taking the manifest from the side
store's `Finish` would have put the followers' syncs after the leader's.

## Admission

A transfer costs the bytes that it can have in flight: 6 MiB, or its size if that is less. Five large uploads run at
once, oldest first, and payloads under 6 MiB have a lane of 30 MiB to themselves. A ticket is released before the sync.

A client that takes more than 50 ms for a 1 MiB chunk gives up its ticket and continues without one. Making it queue
again for every chunk was rejected on paper: 200 clients at 1 MiB/s would each hold a ticket for 50 ms per second, twice
what five tickets supply. It queues again, at its old position, only when a chunk arrives quickly, which means that the
cluster is the bottleneck again. At most 208 uploads are in that state, each with one partly filled chunk.

That rule left two ways to keep all five tickets, both reproduced in `source_test.go` under virtual time:

- **Five clients just above 20 MiB/s** kept them for their whole records. After 1 s of waiting for its client in total,
  an upload now counts as slow at 5 ms per chunk. A 64 MiB file from a client of 64 MiB/s or more never reaches that total.
- **Beyond 208 slow uploads**, the next five kept their tickets for as long as they sent a byte every 30 s. Such an
  upload is now refused as `overloaded` after 2 s without a complete chunk.

On a saturated network a stalled client gives up its ticket after those 2 s instead of 50 ms, so each five of them delay
the queue by 2 s.

Known weak spots: an upload whose quorum needs a stalled follower keeps its ticket for up to 10 s, and a trickling
client keeps the disk space that it has reserved.

## When to drop a follower

A plain timeout on a blocked write drops the wrong followers. Their disk scheduler serves the oldest upload first, so
on a loaded follower a young upload can wait for seconds, and dropping it adds a fetch to the same disk. A follower
therefore reports progress when it writes 10 MiB/s of any payloads. It lags only while the upload waits for it with a
quorum of others idle, and is dropped at 1.5 s of lag. New uploads then leave it out for 5 s, or each would pay the
1.5 s again.

## Two transfers of one payload

An upload supersedes whatever runs, because the previous attempt's client or leader may take long to fail. A fetch joins
whatever runs, and supersedes an upload that writes nothing for 5 s. The first version let a fetch supersede another
fetch too. That is a livelock when the first source is stalled: each restarts there after 5 s, before the 10 s timeout
that would move it to the next source. `TestFetchLeavesAStalledSource` covers it.

A fetch continues at the next source from the chunk where the last one failed, so two copies that are damaged in
different chunks can still give a good one.

## Measurements

`go test -run '^$' -bench Stage ./internal/transfer`: three stores in one process, on loopback and one ext4 disk, with
64 MiB payloads. "Local" writes the same three copies without a transfer. The 32-core VM had other CPU load, and the two
modes ran one after the other, not alternately.

| | Local | Forwarded |
|---|---|---|
| One upload at a time, 3 runs of 6 | 102, 99, 139 ms | 136, 152, 196 ms |
| 200 uploads (local: 60), one run | 437 MiB/s | 443 MiB/s |

With 200 uploads in flight, the process peaked at 615 MiB of RSS for all three stores and the benchmark's 64 MiB source.

Chain forwarding was built and measured later: see [import-alternatives](import-alternatives.md).
