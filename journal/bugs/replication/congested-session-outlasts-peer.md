# A session on a congested link outlasted its peer by a minute

- **Found by** an independent model reviewer of e837edb, which caused it.
- **Showed** in two ways. A follower had fetched side files at 1 Mbit/s, and their source was cut off or paused: groups with a healthy majority took no append for 60 s.
  And after flapping links and a partition of 32 s, appends failed for another 20 s.
- **Cause:** a link counts as congested for a minute, and its sessions stayed for that long even if nothing arrived. Fetches waited on them,
  and after a partition their sockets waited for TCP's retransmission backoff.
- **Fix:** a session on a congested link ends after 4 s without a ping, a reply or a moved byte on any connection of that peer. A single stream may still pause for a minute.
- **Result,** one run each: 60 s became 4.1 s (cut), 62 s became 8.9 s (pause), and 24 s became 0.2 s (partition).
  Catch-up at 256 kbit/s takes as long as before: 100 s for 2 files of 1 MiB, with a queue of 100 ms or 1 s, and 76 s for 2 MB of inline records.
- **Tried:** 8 s instead of 4 s. Catch-up was no faster.
- **Cost:** such a failover took 2 s before e837edb.
- **Tests:** `TestPartitionEndsTheSessionsOfACongestedLink`, `TestFetchOnACongestedLinkLeavesAFailedSource`. `TestStreamOnACongestedLinkOutlastsAPause` required this bug,
  because it modelled one stream's pause as a partition of 20 s. It now pauses only the stream, for 20 s at each end.
