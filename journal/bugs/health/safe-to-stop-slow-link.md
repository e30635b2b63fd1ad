# `safe-to-stop` refused for good on a slow link if names had two IP addresses

- **Found by** an independent model reviewer of the fix in safe-to-stop-cut-voters.md.
- **Showed** on real processes with TLS and a round trip of 300 ms between the followers: `--wait` failed after 30 s with "cannot reach".
- **Cause:** the probe's timeout of 1 s included the handshakes. If they ended just before it, the probe timed out on the new connection, which was then closed to try the
  other IP address. Each retry repeated that.
- **Fix:** `countReachableStores` waits up to 1 s for the connection, and sends the probe with its own timeout only if the connection is ready. The handshakes continue for the
  next attempt. A longer wait would exceed the timeout of the meta leader's link check if a store drops packets.
- **Cost:** a store that connects slowly and then does not answer takes up to 2 s instead of 1 s.
- **Test:** `TestProbeTimeoutOfALinkExcludesTheHandshakes`.
