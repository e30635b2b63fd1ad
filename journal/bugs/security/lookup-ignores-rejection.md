# A rejected TLS handshake did not end the lookup of a group

**Found by** an independent model tester of the operator's tools.

**How it showed.** After the removal of its CA, `read` retried until its timeout, instead of failing with `permission_denied` after 3 s.

**Cause.** Only the retry loop of calls checked for a lasting rejection. Opening a group and planning an import have their own loops.

**Fix.** Both make the same check.

**Test.** `client.TestRetriesThatCannotSucceedEndWithTheirCause`.
