# A full voter stayed in the meta group, and blocked moves

- **Found by** an independent model tester of the core.
- **Showed:** two of five meta voters stayed on full nodes beside three empty ones, so one more stop ended all administration. A decommissioning hung beside a full meta voter.
  A move stayed at four voters if a staying voter became full during it.
- **Cause:** only the disk balancer moved a live voter, and it skips the meta group and unfinished moves. A healthy voter may not leave while a staying one is unhealthy.
- **Fix:** in those two cases, the repair replaces a voter whose store has been full for 10 s, and is much fuller than most.
- **Tests:** `TestMetaReplicasLeaveFullNodes`, `TestMoveEndsAlthoughAVoterThatStaysBecomesFull`.
