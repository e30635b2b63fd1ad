# `group delete` timed out when five nodes were connected only as a ring

- **Found by** a model reviewer of the fix for two cut links.
- **Showed:** a group on the meta leader and the two nodes that it missed took appends, but its deletion failed with "it has no leader".
- **Cause:** actions go only to a leader that reports. No meta voter reaches more nodes, and the group's leader has no successor that reports.
- **Fix:** after 2 s without a leader, a deletion asks the silent voters through up to 8 other nodes, and sends its action along the route that finds the leader.
  So does a creation that supersedes a deletion. The catalog version already makes late actions harmless. All 60 groups of a ring are deleted within 2.6 s.
- **Open:** a working group counts as unavailable if no meta leader can reach its majority. Reports are not relayed, because a live store must also take every
  probe, check and new replica. Such a group is therefore not repaired or moved either.
- **Test:** `TestGroupIsDeletedInARingOfNodes`, whose check of the status is expected to fail.
