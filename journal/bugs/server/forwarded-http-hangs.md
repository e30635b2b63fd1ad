# A forwarded HTTP request hung if its connection was silently dropped

**Found by** an independent model tester of the clients and connectors.

**How it showed.** A firewall dropped the packets of one pooled connection from the entry node to the leader. A read had no response after 45 s, while the next one succeeded.

**Cause.** Only a failed probe ended a forwarded request, and probes take another connection. TCP retransmits for about 15 minutes.

**Fix.** `dial.SetSilenceTimeout` closes an HTTP connection between nodes after 8 s without any segment from the other kernel: by keepalives if it has no pending bytes, otherwise
by `TCP_INFO` (Linux only), after at least three retransmissions or probes. A write then has an unknown outcome.

| Rejected | Reason |
|---|---|
| `TCP_USER_TIMEOUT` | It also ends an upload that waits at a zero window, and [slow links](grpc-message-on-slow-link.md). |
| A response timeout | Uploads wait for admission, and tails for records. |

**Cost.** One keepalive every 3 s on each idle connection. A TCP proxy that acknowledges bytes and discards them is still not detected.
At a zero window the kernel's probes back off to 2 minutes, so three unanswered ones can take 6 minutes.

**Tests.** `internal/server/forward_silence_linux_test.go`.
