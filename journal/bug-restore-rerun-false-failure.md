# A rerun of a finished restore can fail (open)

- **Found by** an independent model tester of backup fixes.
- **Showed** on real processes: A rerun of a finished restore can fail after `--drop-oldest` has passed the saved records, or if it finished at cluster version 1. Nothing is changed.
- **Cause, from reading:** 77e0a583 lacks the sizes of later dropped records, and times are compared by the current cluster version.
- **Fix and test:** none yet.
