# An import on a slow link resent its files without end

- **Found by** an independent model tester of clients.
- **Showed:** 60 files of 1 MiB for 60 groups at 2 Mbit/s: none was saved after 330 s and 78 MiB. A single `append` of 1 MiB failed at 64 kbit/s.
- **Cause:** 48 uploads shared the link. A node returns flow-control credit, and restarts its idle timeout, only for each message of 256 KiB.
  The client heard nothing, its keepalive queued behind the payloads, and it closed the connection after 20 s. Failures lowered only
  the files in flight of their own group.
- **Fix:** a file that fails after 3 s or more, while the import saves under 64 KiB/s for each slot, divides the import's slots by 4. A round
  of fast files doubles them, and a round of slow ones adds a little. The import takes 312 s, against 267 s with `--in-flight 2`.
  [Single messages](../server/grpc-message-on-slow-link.md) have their own fix.
- **Tests:** `TestImportSendsFewerFilesAfterTimeouts`, `TestCongestionWindow`.
