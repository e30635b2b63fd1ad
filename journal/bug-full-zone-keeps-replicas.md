# Replicas never left a zone whose nodes were full

- **Found by** an independent model tester of the core.
- **Showed:** the only node of a zone had no free byte. Its replica stayed there, 90 entries behind, beside an empty node of another zone.
- **Cause:** the moves off a full store used only `Substitute`, which never lowers the zone spread.
- **Fix:** for a store that refuses all payloads, the balancer then asks `ReplaceExcluding`, which lowers the spread if no store that would keep it has room. The replicas return with the space.
- **Test:** `TestReplicasLeaveAZoneWhoseNodesAreFull`.
