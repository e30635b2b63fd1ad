# Empty data messages keep an upload open (kept)

- **Found by** an independent model tester of the fix for slow gRPC messages (82af930).
- **Showed:** an upload that sent an empty message every 7 s was still open after 100 s. It used to time out after 30 s.
- **Cause:** a forwarding node reports an incomplete message to the leader with empty ones, so every message counts as activity.
- **Not changed:** one byte per message always had that effect, and such an upload loses its admission in the same way. A client that sends nothing still times out. The changelog lists the change.
