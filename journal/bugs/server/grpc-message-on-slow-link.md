# On a very slow link, a gRPC message timed out while its bytes moved

- **Found by** an independent model tester of clients.
- **Showed:** at 64 kbit/s, the first attempt to append 1 MiB failed, and the command took 205 s. Stubs never succeeded with large messages.
- **Cause:** a node read a message in one call. It saw no progress and sent no credit meanwhile, so its idle timeouts and the client's keepalive fired.
- **Fix:** a node reads pieces of 16 KiB, each of which returns credit, and larger ones once the connection has proved fast. Its idle timeouts follow those
  pieces, and each 64 KiB of a gRPC download or 256 KiB of an HTTP one. A node that forwards an upload reports pieces with empty data messages.
  The Go client starts with messages of 16 KiB, so that `--timeout` sees progress. The same append takes 147 s.
- **Elsewhere:** an inline append of 250 kB at 56 kbit/s then still hit `--timeout`. A waiting batch now reports the bytes that its socket delivers, and
  its connection has no `TCP_USER_TIMEOUT`, which ended it at 40 kbit/s. It takes 40 s, and 57 s at that rate. `send_progress_internal_test.go` shows both.
- **Cost:** one more round trip for the first large message of a connection, and again after 5 s without one.
- **Open:** a gRPC message can time out if its link suddenly becomes very slow, because its credit is then already granted. Small pieces throughout
  would limit a call to 64 KiB per round trip, and gRPC has no other way to send a frame during a read. The retry has a new connection, and succeeds.
- **Tests:** `TestLargeMessagesOnASlowLink`, whose last case is expected to fail, `TestIdleGuardFollowsThePartsOfAResponse` and `TestUploadOnSlowLink`.
