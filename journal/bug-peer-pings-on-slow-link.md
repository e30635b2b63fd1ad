# A node cannot catch up over a link so slow that transfers delay its pings by 1.4 s

- **Found by** a model developer, while checking the deadlines of snapshot pieces on real processes.
- **Showed:** a returning follower needed a snapshot with 2,500 keys, under 200 kB. At 80 kbit/s it had not caught up after 120 s and 1.2 MB,
  nor with 4 such groups at 256 kbit/s. 8 groups took 24 s at 1 Mbit/s, and had not finished after 50 s at 512 kbit/s.
- **Cause:** pings share the saturated link. After 1.4 s without a round trip (`sessionTimeout`), either end closes the session with its bulk
  connections, and the incomplete piece is lost. That happens before the piece's own deadline.
- **Open, no fix attempted.** Bulk bytes that move could keep the session, or bulk connections could outlive it. Both change the failure
  detector, and need the fault runs with one-way partitions.
- **Test:** `TestSnapshotOnLinkThatDelaysPings`, expected to fail.
