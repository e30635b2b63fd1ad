# Pages, tails, ranges and start times

## Problem

HTTP served one whole record per request, so a consumer outside Go polled each offset. A read could start only at an
offset. A `Subscribe` stream on a hung node looked like an idle one: only the Go client, which pings, noticed a stopped
process, and no client noticed a hung worker or a stalled disk behind a live port.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Start time | The method `FindOffset`. A node of e5d310c answers `Unimplemented`, which is `upgrade_required`. | A field of `ReadRequest`: that node would ignore it and read from offset 0. An echo in the response protects only clients that check it. |
| Time index | None. Bisect the offsets through `visitRecords`, which already handles damage and the read limits. | A stored index needs a format change and a write on the append path. |
| Time before the first retained record | Start there; `offset == first_offset > 0` tells, and the CLI warns. | `truncated`: the times of dropped records are not stored, so it would also fail when nothing is missing. |
| Tail | Lines of JSON pages from the `subscribeStream` that gRPC uses, with one reader. | Long polling costs a ReadIndex round per page. Server-sent events add only framing. |
| Heartbeat | Always, after 2 s without a message, and never behind an unsent one. | A request field for the interval, which e5d310c would ignore. gRPC keepalives prove only that the transport runs. |
| Hung worker or disk | The node counts the ticks that a worker has missed, and knows its oldest running sync. Beyond 5 s it ends its streams. | A probe per group and heartbeat: 262,144 tasks every 2 s. Counting ticks instead of time also keeps a resumed process from blaming its workers. |
| Range | A callback that chooses the bytes once the record's size is known. | A length in `ReadRecordRequest`, which e5d310c would ignore, and which cannot express a suffix. |

The rejected options were not built. A leaderless replica already failed its watchers after 3 s; that now has a test with
a generated stub and a tail.

Bisection assumes that times do not fall. Leaders keep them in order unless the agreed time goes back by more than
`clock.Tolerance`. Then the result is one of the offsets at which the times cross the requested one. It still skips no
record that was really appended later: it passes only records whose time is earlier, and a record's time is an upper bound.

## Measurements

Three processes on loopback, at a load average of about 50 on 32 cores.

| Case | Result |
|---|---|
| 100 bytes from the middle of a 256 MiB record | The node read 1,051,361 bytes (`rchar`) in 5.5 ms; the whole record takes 268,439,103 and 590 ms. |
| `from_time` in 1,000,000 records of 256 B | 14, 24 and 13 ms, with the page |
| A tail that replays them | 499 MB of JSON in 4.6, 4.3 and 4.4 s; `sidelog read --raw` took 3.0, 2.8 and 3.0 s in between. |
| 400 unread pages, or tails, with `--memory 512MiB` | Peak RSS of 408 and 401 MiB |

Wrong guess: the test of unread pages expected evictions from one request per socket, and saw none in 30 s. Probably each
page fitted into the 4 MiB send buffer. With four pipelined requests per socket the evictions occur.
