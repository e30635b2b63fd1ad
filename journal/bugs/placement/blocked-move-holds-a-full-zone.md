# One blocked move kept all other replicas in a full zone

- **Found by** reading the code; a model developer reproduced it on real processes.
- **Showed:** the only node of a zone was full, and its largest group had a record without an intact copy. Three intact groups stayed there, beside a node with room.
- **Cause:** [groups leave a full zone one at a time](full-zone-keeps-replicas.md), and the first move could never end.
- **Fix:** a move does not hold back the next one if its group has no intact voter, a dead node in its target, or a learner that has been blocked for 30 s.
  The limit of 16 unfinished moves from one full node still counts it.
- **Test:** `TestBlockedMoveOutOfAFullZoneDelaysNoOtherGroup`.
