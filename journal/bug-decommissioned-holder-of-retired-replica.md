# A stopped node can finish decommissioning with a recovered group's last copy (open)

- **Found by** an independent model tester of recovery fixes.
- **Showed** on real processes: A stopped node can finish decommissioning with a recovered group's last copy, if the successor's nodes are lost. Recover the group before you wipe it.
- **Cause, from reading:** `mayHoldNeededCopies` omits `mayHoldLastReplacedCopy`. Seen once.
- **Fix and test:** none yet.
