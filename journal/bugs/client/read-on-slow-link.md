# A read failed with "no progress" while it received at the link's full rate

- **Found by** an independent model tester of clients.
- **Showed:** `read --output-dir` of 16 records of 1 MiB at 3 Mbit/s failed after 30 s and 10 MiB, with no file.
- **Cause:** only a complete gRPC message restarted `--timeout`, and 16 messages of 1 MiB shared the link. Pages, `snapshot get` and
  `backup` counted progress in the same way.
- **Fix:** a read of a page or record watches the bytes on its connection, and reports them to the timeout in its context. Socket reads
  under 512 bytes, such as keepalives, do not count, nor do the bytes that a retry receives again. The bytes also show that the node is
  alive, so late pings do not abandon the attempt. The same case takes 49 s, and 143 s at 1 Mbit/s.
- **Rejected:** smaller messages cost speed on every link and leave pages as they were. Counting every byte of the client would let
  a polling command wait for ever.
- **Tests:** `TestTimeoutFollowsReceivedBytes`, `TestReadProgressIgnoresKeepalivesAndRepeatedBytes`.
