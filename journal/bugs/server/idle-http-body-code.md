# An idle HTTP body got `invalid_argument` instead of `timeout`

**Found by** an independent model tester of the clients, as a lead.

**How it showed.** A POST that stopped after 2 of 100 bytes got 400 after 60 s, which tells a client not to retry. The manual promises `timeout` for an upload that moves no bytes.

**Cause.** `httpAppend.Read` reported every failure as a body that was cut off. A large body met the staging timeout of 30 s first.

**Fix.** An expired read deadline is refused with `timeout`.

**Test.** `TestIdleBodyIsRefusedWithTimeout`.
