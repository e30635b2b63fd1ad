# `import-status` called a changed object saved

- **Found by** an independent model tester of clients and examples.
- **Showed:** an S3 object with its own row and no `sha256` was `saved` after its bytes had changed.
- **Cause:** only the listing of a prefix supplied an ETag.
- **Fix:** the command inspects each such object when it is first found saved, and again whenever its group would be complete. An object that it cannot inspect is not compared, because the command must work without the sources. A repeated request does not restart `--timeout`.
- **Test:** `TestImportJob/StatusOfNewObject`.

An independent model tester of this fix found that one 503 still gave `saved`, and that `--wait` kept the size of a deleted object as a conflict. A 429 or 5xx now gives `unknown`,
and a 404 clears the size; the same test covers both. A store that does not answer at all delays the result by 20 s.
A second tester found that the scan after a 503, and a request that `--timeout` ended, gave `saved` too. Both now stay `unknown` until an answer; the same test covers them.

An independent model reviewer found that a closed connection after the 503 still gave `saved`, because it counted as "cannot inspect". The object now stays `unknown` while the
store is unavailable; a 403 ends that. One closed connection without a 503 had the same effect, so such a request has three attempts. If all fail, the object is [`unknown`](status-closed-at-accept.md).
A second row of one object could also take the placeholder of a running request for its result, so only results are cached. The same test covers all three.
