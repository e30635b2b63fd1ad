# A forwarded stream reordered appends

**Found by** an independent model reviewer of the recent changes, and an independent model checker of the promises.

**How it showed.** Of 20 appends, the last 10 pinned the group ID, and the log began with the 11th. By reading, a late append could also
follow a later one behind a firewall that refuses only new connections. Stubs that do not route got `not_leader`.

**Cause.** The queue's key was the name and the ID. A refused connection counted as proof that the leader had exited. A refusal that could
not be repeated was passed on unchanged.

**Fix.** One name has one queue, and each append keeps its own pin. The stream ends whenever a forwarded append is lost. Routing errors
become `unavailable` at the entry node.

**Cost.** A stub's stream now also ends when a leader crashes with one of its appends in flight, as a direct stream does.
`TestForwardedStreamsContinueThroughLeaderChanges` therefore opens a new stream after the kill, and checks the log as before. An independent model reviewer
found that version too lenient. It now accepts the end only after a lost append, and `TestIdleForwardedStreamOutlivesItsLeader` covers the other case.

**Tests.** `TestForwardedAppendsKeepTheirOrderIfOnlySomePinTheID`, `TestRefusedConnectionIsNoProofThatALostAppendCannotArrive` and
`TestForwardedUploadReportsNoRoutingError`.
