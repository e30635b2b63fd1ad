# A returning node's lost store was deleted with the last copy of records

**Found by** an independent model tester of the operator's tools.

**How it showed.** A node became a voter while the later survivor was down. After `recover meta` and `recover group` it returned with a damaged MANIFEST.
Its lost store was deleted with 21 acknowledged records, and no displaced group was listed.

**Cause.** The controller took the replaced group's last known configuration for the list of stores that can hold it. That configuration can be outdated.

**Fix.** The response to a report names the replaced groups whose recovery has not read the node's lost stores. The node scans those stores and answers in its
reports. The files stay until then, and a group that is present is listed as displaced.

Reading the code showed another early discard. After `recover meta`, an adoption succeeded although it left out a group whose name was taken, below the
cluster version for its displaced name. It now fails, and the node retries.

**Cost.** Two report fields. A node reads its lost stores once per start if a recovery has not read them, and keeps `lost-*` while that scan fails.

**Test.** `control.TestLostStoreOutsideTheRecordedConfigurationIsKeptUntilItsScan`, `control.TestAdoptionFailsWhileAFormerGroupCannotGetItsDisplacedName`.
