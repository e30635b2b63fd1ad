# A stalled reader of a node's log blocks truncations of the groups that it leads (open)

- **Found by** an independent model tester of the core.
- **Showed** on real processes: A stalled reader of a node's log blocks truncations of the groups that it leads.
- **Cause, from reading:** The audit line is written synchronously, and no degradation covers that.
- **Fix and test:** none yet.
