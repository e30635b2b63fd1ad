# A node without free file descriptors reports intact entries as damaged (open)

- **Found by** an independent model tester of the core.
- **Showed** on real processes: A node without free file descriptors reports intact entries as damaged. Raise its limit, above all before `recover group`, which may skip them.
- **Cause, from reading:** `segmentlog/reader.go` takes a failed open for damage. A fix was begun and not finished.
- **Fix and test:** none yet.
