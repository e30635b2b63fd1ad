# Returning nodes destroyed the last copies of a recovered group whose successor was lost

**Found by** an independent model tester of the operator's tools.

**How it showed.** Two of a group's nodes were marked as lost, and it was recovered onto three others. Those were lost too. The first two returned with
all records and destroyed them, in 4 of 4 runs. `recover group` then found no replica.

**Cause.** A replaced group's replica went if the successor had once had its records. Nothing checked that the successor still had them.

**Fix.** The replica is retired, and stays until the successor has enough voters and its leader has reported since the node's return, or the successor is
deleted. The same holds for the files of a lost store. A voter of the successor does not wait. If no copy of the successor is reachable, `recover group` reads
the latest replaced group that has one. That recovery counts as covering only the committed records that both groups had, so the successor's own records are
listed as displaced if its nodes return.

| Rejected option | Reason |
|---|---|
| List the former group as displaced | It would stay, and fail `verify`, after the successor's nodes return. |
| Take the newest log of all these groups | A former replica can have a higher term and fewer records than the successor. |

**Cost.** The replicas take space, and delay a decommissioning, while the successor has no leader. After such a recovery, a displaced group may hold nothing new.

**Tests.** `internal/placement/control/lost_successor_test.go` and `placement.TestRecoveryReadsAReplacedGroupOnlyWithoutACopyOfALaterGroup`.
`TestReturningReplicaIsKeptOnlyForRecordsThatItsSuccessorLacks` expected a removal while the successor had one voter and no leader; its successor now works.
