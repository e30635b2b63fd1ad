# Paused forwarded downloads blocked a leader's own reads

**Found by** an independent model tester of 9577b5e, which caused it.

**How it showed.** With six paused downloads through a follower, 400 idle tails and one slow download, a `read` at the leader had no answer after 30 s.

**Cause.** The response pools share a reserve, but a shortage evicted only the stalled calls of its own pool.

**Fix.** A blocked response pool counts as a shortage of all three.

**Test.** `server.TestBlockedResponsePoolEvictsStalledCallsOfThePoolsThatShareItsReserve`.
