# Malformed query parameters were ignored

- **Found by** an independent model tester of clients and examples.
- **Showed:** tsdb's `/query?series=x;y` returned all series. A node's `/readyz?cluster_id=OTHER;a` returned 200.
- **Cause:** `URL.Query` drops a parameter that it cannot parse. The routes below `/v1` already refused one, and the Python examples encode each parameter.
- **Fix:** every route of a node refuses a malformed query string. tsdb also refuses an unknown, repeated or empty parameter.
- **Test:** `TestQueryRejectsInvalidParameters`, `TestEveryRouteRejectsAMalformedQuery`.
