# A decommissioning can stall beside another one, or be refused although it fits (open)

- **Found by** an independent model tester of placement fixes.
- **Showed** on real processes: A decommissioning can stall beside another one, or be refused although it fits. Decommission one node at a time, or add space.
- **Cause, from reading:** `checkRoomWithout` ignores other leaving nodes' unassigned replicas, and prefers the zone spread to a fit.
- **Fix and test:** none yet.
