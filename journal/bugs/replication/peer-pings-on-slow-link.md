# A node cannot catch up over a link so slow that transfers delay its pings by 1.4 s

- **Found by** a model developer, while checking the deadlines of snapshot pieces on real processes.
- **Showed:** a returning follower needed a snapshot with 2,500 keys, under 200 kB. At 80 kbit/s it had not caught up after 120 s and 1.2 MB,
  nor with 4 such groups at 256 kbit/s. 8 groups took 24 s at 1 Mbit/s, and had not finished after 50 s at 512 kbit/s.
- **Cause:** pings share the saturated link. After 1.4 s without a round trip (`sessionTimeout`), either end closes the session with its bulk
  connections, and the incomplete piece is lost. That happens before the piece's own deadline.
- **Fix:** while a peer's pings are 600 ms late, the kernel's counters of its Raft and bulk connections are sampled. If bytes move, its link counts as
  congested for a minute. Its sessions then stay for up to a minute of silence, a fetch may use them, and a fetch's last source has that long too.
  The peer is still suspected after 1 s. Sent bytes count only with a backlog, because a paused peer's kernel acknowledges too.
- **Further causes,** each seen on real processes once the previous one was gone:
  - A frame had 10 s, so 2 MB of inline records never arrived at 256 kbit/s. Progress now extends that, unless other frames wait for the memory.
  - A ping's reply had 4 s to enter a full socket.
  - A chunk's time on the link counted towards the minute for its disk write, so a complete chunk was discarded.
  - A snapshot fetch restarts when it becomes urgent, which each suspicion repeated. It now stays urgent.
  - The pacer's 100 pings a second took much of the link. It sends none below 512 KiB/s.
- **Result** at 256 kbit/s: 4 snapshots take 53 s, 2 MB of inline records 74 s, and 2 files of 1 MiB 100 s. None of these finished before.
- **Tried:** 10 s of congestion instead of a minute. With losses, single streams pause for longer, and nothing arrived.
- **Cost:** a transfer from a peer that goes silent within a minute of congestion fails after 4 s instead of 1.4 s ([at first a minute](congested-session-outlasts-peer.md)).
- **Tests:** `TestSnapshotOnLinkThatDelaysPings`, `TestStreamOnACongestedLinkOutlastsAPause`, `TestChunkDeadlineFollowsProgress`,
  `TestFlappingVoterRestartsASnapshotFetchOnlyOnce` and `transport/congestion_test.go`. A slow `memnet` link now delivers every 100 ms, as a real one does.
  Its former 2 s without a byte cannot be told from a dead peer.
