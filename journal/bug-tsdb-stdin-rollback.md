# `examples/tsdb` of release 9e0eb49 saves `/dev/stdin` again after this release has imported it (open)

- **Found by** an independent model tester of backup fixes.
- **Showed** on real processes: `examples/tsdb` of release 9e0eb49 saves `/dev/stdin` again after this release has imported it. Rerun with the same release.
- **Cause, from reading:** c84d8a2f stores that pipe under another name.
- **Fix and test:** none yet.
