# `safe-to-stop` succeeds although the remaining voters cannot reach each other (open)

- **Found by** an independent model tester of the operator's tools.
- **Showed** on real processes: `safe-to-stop` succeeds although the remaining voters cannot reach each other, if the node leads their groups.
- **Cause, from reading:** Health is judged from the leader.
- **Fix and test:** none yet.
