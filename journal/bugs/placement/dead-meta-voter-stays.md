# A dead voter stayed in the meta group, which then did not survive a zone

- **Found by** an independent model reviewer of placement fixes. It was a regression of [this fix](meta-majority-in-one-zone.md).
- **Showed:** with zones of 2, 2 and 1 nodes, one node of the second zone died. Long after `--dead-after`, the loss of the first zone left two of five voters, and `group create` failed.
- **Cause:** the meta group shrank only if one zone had three of its five voters. That counted the dead voter as a vote outside the first zone.
- **Fix:** it shrinks if the voters that are not dead have no majority without some zone, and three voters would. It grows again when the node returns.
- **Test:** `TestMetaGroupSurvivesAZoneAfterAVoterHasDied`.
