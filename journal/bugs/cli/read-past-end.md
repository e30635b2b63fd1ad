# `read` passed its end, and could stop inside a batch

- **Found by:** an independent model tester of the clients.
- **Symptom:** A read of two pages printed records that were appended after its start, and ended inside their batch with exit code 0.
  With `--follow` and a future `--from-time` it printed earlier records.
- **Cause:** The end only stopped further requests, and did not cut the last page. A future time has no offset, so the read started at
  the end of the log.
- **Fix:** The last page is cut at the end of the first, and leading records before `--from-time` are skipped.
- **Test:** `sidelog.TestReadKeepsItsBounds`.
