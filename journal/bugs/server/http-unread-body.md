# The unread body of an HTTP request ran as the next request

**Found by** two independent model testers, of the documented contracts and of client histories.

**How it showed.** The body of a refused append arrived after 30 s and sealed the group, because its text was a seal request. After a body
timeout, every later append on that connection got 429. A reset during the discard logged a recovered panic of net/http, 118 times in five
fault runs.

**Cause.** Handlers run in full-duplex mode, in which net/http neither drains a body nor closes the connection for it. `discardBody` ignored
its own failure, so the connection was reused in the middle of a body, or with a cancelled context.

**Fix.** `discardBody` aborts the connection unless the body has ended and no read has failed. A timer closes the socket instead of a read
deadline, which the pending read of a failed upload could clear. A failed streamed append also announces `Connection: close`. Closing the
socket alone was not enough: net/http then still parses the bytes that it has buffered.

**Tests.** `TestUnreadBodyNeverRunsAsARequest` and `TestFailedBodyReadClosesTheConnection`.
