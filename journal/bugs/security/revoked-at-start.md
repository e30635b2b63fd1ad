# A starting node served a revoked certificate

**Found by** an independent model tester of the guards under stress.

**How it showed.** While a node opened its store, `/metrics` and `/debug/pprof` answered a certificate that it had refused before the
restart.

**Cause.** The listener starts before the store, which holds the revocations, and these routes needed no store.

**Fix.** With TLS they answer 503 until the store is open. The cost is that a node in recovery has no metrics or profiles under TLS.

**Tests.** `TestNodeWithoutAnOpenStoreServesNoCertificate`.
