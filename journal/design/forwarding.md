# Forwarding: any node serves any request

## Problem

A Python user had to rewrite routing, retries and resubscription, because `sidelog.v1.Log` answered `not_leader` and
HTTP answered 307 with an address that is useless behind a load balancer. Two faults came from the same code:

- With the link between the meta leader and one node cut, up to 10 of 50 groups stayed 503 over HTTP. A redirect goes to
  one candidate, and cannot try the next when that one has no leader either.
- If a new connection took 0.7 s, followers answered 503: the probe before a redirect had 0.5 s, connection included.

## Design

One router (`server/forward_route.go`) takes two functions, "run here" and "forward", and serves both protocols. The entry
node owns the search and the 4 s wait. The receiver of a forwarded request answers at once, and goes one hop further only
if the entry node could not reach some replica. A request therefore passes at most three nodes.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| HTTP | Proxy the request, so that a new route is forwarded without further code. | Translate to gRPC: each route, range and tail would need its own translation. |
| Large HTTP bodies | `Expect: 100-continue` between nodes, so a refusal leaves the body unread for the next candidate. | Buffer or spool the body. |
| Who is not forwarded | `sidelog-routing: direct`. The released Go clients send no marker, but `grpc.ForceCodecV2` makes their content type `application/grpc+proto`, which generated Go stubs do not send. | Forwarding on request only: stubs would not be enough. |
| Caller | Name, roles and serial in `Proxy-Authorization`. e5d310c relays chunked appends under its node certificate with the client's headers, and drops only hop-by-hop ones. Any other header name would let a client name a caller through it. | One connection per caller and node. |
| Order in an `AppendStream` | Pipeline to the presumed leader. After a refusal, drain, route one append, pipeline the rest. A refused append is not repeated behind a later one that may have been applied. | One batch in flight per group: up to twice the latency. |
| Dead or paused leader | A probe within the last 0.8 s precedes a send, and a probe that fails ends the open calls. A request waits 250 ms for a probe, but the probe runs for 3 s. | gRPC keepalives: 10 s at least. |
| Memory | Forwarded requests have their own pools at the receiver. Otherwise two entry nodes that have filled `requests` wait for each other. | |

Admin calls were already forwarded to the meta leader. They now carry the caller if they are audited, and go through
another meta replica if the search for the leader has failed.

## What failed

- **Queued uploads starved admitted ones** (5747767, fixed in 0c6daf8). A leader answers `ready` to an upload of unknown size before
  it admits it. The entry node relayed two chunks of each, which filled `responses`, and the admitted uploads then looked like
  slow clients. Of 120 uploads of 7 MiB with the minimum budget, 70 were refused after 9.5 s; direct, all took 1.7 s.
  The leader now sends the entry node a second `ready` on admission: all 120 succeed, in 3.4 s on a busier machine. While the cluster
  version is 2, the entry node cannot expect that message, and relays at once.
- **A cached probe is not enough for HTTP writes.** A pooled connection outlives its killed node for a moment, so the
  write just after a crash was `unknown`, where the redirect had waited for the election. A small HTTP write now waits
  for a fresh probe, which concurrent writes share.
- **`net/http` ignores `Expect` on a request without `ProtoMajor`.** Bodies went to nodes that refused them. Only the cut-link test saw it.
- **A subscription ended on a follower that had lost its link to the leader.** It now moves to another replica, and ends after
  five such failures in 30 s, so that a group without a majority is still reported.

## Cost

`BenchmarkForwarding` at 4cd181f or just before: four processes on loopback, one request at a time, the entry node has no replica.
Three alternating runs on 32 cores with a load average of 90 to 390, so the CPU of all nodes is the steadier figure.

| Request | Direct, ms | Forwarded, ms | Direct, CPU ms | Forwarded, CPU ms |
|---|---|---|---|---|
| 256 B, gRPC | 2.5, 2.8, 2.9 | 4.2, 4.5, 4.1 | 3.3, 3.4, 3.5 | 5.3, 6.0, 5.2 |
| 256 B, HTTP | 2.1, 3.1, 2.7 | 4.1, 5.4, 4.5 | 3.2, 4.0, 3.6 | 5.6, 6.6, 5.3 |
| 10,000 of 256 B on a stream | 71, 70, 88 | 67, 82, 73 | 145, 174, 153 | 163, 191, 145 |
| Upload of 64 MiB, gRPC | 177, 146, 358 | 171, 226, 376 | 323, 280, 273 | 410, 453, 343 |
| Upload of 64 MiB, HTTP | 113, 154, 225 | 130, 152, 317 | 237, 273, 220 | 313, 317, 300 |
| Download of 64 MiB, gRPC | 118, 166, 235 | 130, 219, 280 | 120, 130, 120 | 237, 257, 253 |
| Download of 64 MiB, HTTP | 55, 79, 113 | 83, 120, 152 | 57, 60, 53 | 123, 123, 147 |

"Direct" is a generated stub at the leader, so its streamed appends are copied for a possible second attempt too.

One stub on one of four nodes, one run: it subscribed to 4,000 groups in 0.24 s and appended to each in 0.13 s. Just
after another node was killed, the same appends took 0.4 s, with none failed and no subscription ended.

## Independent review

Each fault was reproduced on real processes before its fix, except the last one (`forward_failure_test.go`, `forward_linux_test.go`).

| Fault | Cause | Fix |
|---|---|---|
| An empty append and a fence were applied twice, and answered 200. | After a lost response `net/http` repeats a request without a body that has `Idempotency-Key`, even an empty one, or `X-Idempotency-Key`. | These names are sent in lower case, which its check misses. The test is the contract with the library. |
| A repeated read reported `next_offset` 0. | The error of any repeated request was rebuilt without its details. | It is relayed like any other. |
| With TLS, 170 tails used up a leader's 170 peer connections (1,024 open files), which Raft needs too. | A node's HTTP connection counted as a peer's. | It counts as a client's, as without TLS. |
| A forwarded subscription carried only heartbeats for 60 s while its group took writes. | A source with a stalled disk served the first page, failed after 1 s, and was chosen again. | A stalled node refuses a new stream or tail. |
| 800 subscriptions had not reported a lost majority after 60 s. | 16 workers spent 4 s on each in turn. | The time in the queue counts. |
| Direct requests were redirected 8 times between two former leaders. | A redirect used the leader cache, and never learns that an entry is wrong. | Redirects bypass the cache. |
| A forwarded tail delayed its entry node's stop by 5 s. | Only local tails ended at the stop. | Both do. |
| The goroutine of a group that waits for a route was not charged. | 48,000 such appends raised the RSS from 105 to 364 MiB of 512. | It is charged like a call: 346 MiB, and the excess gets `overloaded`. |
| A `HEAD` could not leave the replica of a deleted group (by reading). | Its 404 has no body with the code. | The code is also in a header. |

No fault was found in identities (300 roles included), linearizable reads through a deposed leader, odd `Range` headers or the
commands of 99022a9 and e5d310c. One stub appended to 20,000 groups in 0.6 s with 49 descriptors. With one of four nodes paused,
a quarter of the appends were `unknown` after 3.4 s, and none in the next round.

## Left open

- The connections that an entry node dials for HTTP requests have no share of the descriptors. They are at most one per client connection.
- A node that answers no probe for 3 s loses all calls that are forwarded to it, also transfers that still move.
- Under a memory shortage, the eviction of a stalled forwarded reader closes a connection that other forwarded reads share.
  They continue on a new one. Writes have their own connections.
- A forwarded HTTP download or tail whose source fails is cut off. The client resumes it with `Range` or `from`.
