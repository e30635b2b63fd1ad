# `import-status` can call a changed object saved if the store closes a new connection at once (open)

- **Found by** an independent model tester of backup fixes.
- **Showed** on real processes: `import-status` can call a changed object saved if the store closes a new connection at once. Give the row a `sha256`.
- **Cause, from reading:** 7aef0a4c retries only EOF and ECONNRESET.
- **Fix and test:** none yet.
