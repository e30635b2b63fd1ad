# A leader that cannot forward payloads keeps its leadership

**Found by** an independent model tester of the core. **Open.**

**How it showed.** A firewall dropped one leader's new connections to its peers, or its packets of 1,400 bytes or more. For two minutes every append of 1 MiB was refused,
while small appends succeeded and `status` said `HEALTHY`. Nothing was lost.

**Cause.** A failed forward refuses only its upload. Pings and Raft use established connections and small packets, so the degradation detector has no evidence.

**Considered, not built.** Repeated failures to forward to a quorum as a `PayloadFailure`. The leader cannot tell its own fault from one of its followers or of the whole network.
Only nodes with uploads would show the symptom, so the check for widespread symptoms would not hold a mark back: with an MTU fault on all nodes, each leader in turn
would hand over all its groups, including those that work. A sound fix needs evidence that the followers can forward to each other, such as probes on new connections with large packets.

**Test.** `TestLeaderThatCannotForwardPayloadsHandsOver`, expected to fail.
