# Unread HTTP pages delayed other readers for over a minute

**Found by** two runs of `server.TestUnreadResponsesStayWithinTheBudgetAndBlockNoReader` on a loaded machine, and a model developer who timed its steps.

**How it showed.** With 400 connections that left pages or tails unread, the node evicted none within 30 s. In runs that passed, the first eviction took 12 to 15 s, the sockets held up to 808 MiB beside a budget of 512 MiB, and another client's read waited up to 82 s.

**Cause.** The kernel accepts up to 4 MiB per socket, so the first unread page did not stall. Each connection then queued for memory again, as the newest waiter. That moved the other reader to the middle of a queue that is served from both ends.

**Fix.** `TCP_NOTSENT_LOWAT` limits the unsent bytes of an HTTP connection to 256 KiB. The first eviction takes under 6 s, and the other read under 6 s. gRPC has its flow-control windows.

**Cost.** A client that pauses in a response of under 4 MiB now meets the idle timeout and the eviction, as in a larger one.

**Test.** `server.TestUnreadHTTPPageBlocksTheNextRequestOfItsConnection`.

An independent model tester of this fix found that slow, steady readers of responses under 4 MiB now share the limits of larger ones: 181 of 400 readers at 32 KiB/s were reset under memory pressure,
and readers at 2 KiB/s timed out. A second tester saw some resets at 64 KiB/s and none at 128 KiB/s.
The fix stays, because before it one client could delay all others, and the manual of 9e0eb49 allows a reset after 5 s plus 1 s per MiB. The changelog states both rates.
