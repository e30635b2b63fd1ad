# Every large upload failed on a payload connection that no call could borrow

A client falls back to data messages only if the handshake of a payload connection fails. Two handshakes succeeded wrongly.
The node then refused each attempt with `payload_connection_id names no unused connection of this caller`, until the call's deadline.

- **A proxy that passes only gRPC.** The node's answer was a bare ID of 8 bytes, and an HTTP/2 server starts with its SETTINGS frame.
  Through nginx 1.22 with `grpc_pass`, an upload of 10 MiB took 52 ms on nodes of a8ff57eb, and never ended with payload connections.
  The only test had a proxy that closed the connection. The answer now starts with its own magic, and that upload takes 65 ms.
- **`Config.GetTLS` named another certificate.** The older gRPC connection could not borrow the new payload connection. The endpoint ID now
  depends on the certificate's name, so the handshake checks what the borrower will.

A proxy may also wait for the 24 bytes of the HTTP/2 preface, of which the handshake has 16. The dial then times out after 2 s, but a call with a shorter
deadline did not count that as a failure, and so each such call ended in its own dial. An expired deadline now counts.

Not covered: a firewall that passes the handshake and breaks the connection later. Each retry uses a payload connection again.
