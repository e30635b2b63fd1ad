# 4,096 tails stopped a node's appends, and further tails hung

**Found by** an independent model tester of the clients.

**How it showed.** Of one client's 4,200 tails, 104 got neither a record nor an error. No other client could open an `AppendStream` to that node.

**Cause.** A connection's limit of HTTP/2 streams equalled the node's, so gRPC queued the next call in the client and the node never refused it.
Tails and append streams shared one limit.

**Fix.** A connection allows more calls than the node, whose refusal moves a tail to another replica. Append streams have their own limit.

**Test.** `server.TestTailsAtTheStreamLimitBlockNoOtherCall`.
