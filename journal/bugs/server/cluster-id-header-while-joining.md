# Responses of a joining node lacked `Sidelog-Cluster-Id`

- **Found by** an independent model tester of clients and examples.
- **Showed:** 307 and 503 responses without the header, from nodes that were starting.
- **Cause:** the header was set when the request arrived. A node can join while it routes the request.
- **Fix:** for such a request the header is set when the response begins. A node without an open, joined store has no ID; the manual says so.
- **Test:** `TestResponseNamesTheClusterThatTheNodeJoinedDuringTheRequest`.
