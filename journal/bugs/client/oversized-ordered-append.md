# An oversized `OrderedAppender` record failed other groups' appends

**Found by** an independent model tester of the clients.

**How it showed.** With one record of 10 MiB, concurrent appends to other groups ended with `too_large` and an unknown outcome.

**Cause.** The appender checked no size, and the node ended the shared stream at the oversized message.

**Fix.** The call refuses what no batch can hold. An independent model reviewer then found a large record stored inline, because it had joined
the batch of a small one. It now has its own batch (`LargeRecord`).

**Test.** `client.TestOrderAfterAFailure/OversizedRecord`.
