# Which cluster, store and group a request means (I11)

## Clusters (B2)

**Problem.** A node of another cluster at a killed leader's address saved appends for a group of the same name and ID.

| Option | Result |
|---|---|
| A field in every request | Costs bytes and a check per append, and touches every message. |
| Check each TCP connection in the dialer, with a second connection | Would also protect against foreign nodes of 99022a9, but doubles handshakes. Not built. |
| gRPC metadata and an HTTP header, checked in one interceptor | Chosen. A stream is checked once. |

Learning the ID from the first response is not enough: two concurrent first calls can reach two clusters. The client
asks all configured nodes (`GetNodeStatus`, which 99022a9 answers) before any other call. If they disagree it fails;
a majority vote was rejected, because two of three addresses can be the ones that were taken over.

The `Peer` service needed nothing, since each request has a recipient or a cluster ID in its body. Adding the metadata to it would
have changed the code by which a reporter drops its route. Redirects carry `cluster_id` only at cluster version 2,
because 99022a9 rejects unknown parameters.

## Stores (B5)

**Problem.** Liveness came from a store's own reports, and a first report marked the holder of its address as lost.

The leader probes the reporter inside the `Report` call (every 2.5 s), and drops a report that fails. A dropped report
registers nothing, so the catalog needed no new state. A background prober was rejected: the first report
would already have displaced the holder. The store ID does not identify a process, so probes and reports carry a random instance ID.

A newcomer that is reached at a live store's address waits for 2 s of that store's silence. During the wait the
holder counts as not live, or an operator who replaces a disk would read `0 under-replicated` too early.

A current copy of an idle running node passed the witness check, after which the *original* was found lost. The handshake
now refuses a new boot while the session with the former one is alive. The check is in the acceptor, not in `adoptBoot`, which must
still fence a previous boot's delayed frames.

## Names (B3)

**Problem.** Replicas that return after their group lost its name took writes: 7 acknowledged, 4 readable.

| Option | Result |
|---|---|
| Commit a seal or a rename in the group's log | Needs a majority and a reachable leader, so a returning minority still answers reads by name. |
| Delete the group | Destroys what may be the only copy. |
| Each node persists the revocation, and relays it to the other members | Chosen. |

The displaced name is a function of the descriptor, so the controller can list the group under it without consensus in
the group. It is then repaired, verified, backed up and deleted by the ordinary code. A revocation is permanent, so the response waits
for the catalog change behind it to commit.

Revocation alone left a race between the returning group's election and the first report. A starting node therefore holds
client requests until it has reported, for at most 3 s. A majority that was only paused or partitioned serves until one of its nodes reports; closing that needs
leases from the meta group, which would put it on the data path.

A recovered catalog learns earlier deletions from the nodes' tombstones.

## Procedures (B7)

The survivor knew no address of a node that had never reported, so it could not find a meta leader there. Probes now name their
sender. `recover meta` marks the unreachable stores as lost, which is what the operator has declared; one that returns becomes active again.

Running the manual's commands also found that `mark-lost` refused for 4 s after a node stopped (it now probes), that
`recover group` could run before the new nodes had reported (it now waits), and that "Replace a dead node" lacked a wait.

## Tests

Each failed on its assertion without the fix, unless noted.

| Case | Test |
|---|---|
| B2 | `client.TestRequestsStayInTheirClusterAfterAddressTakeover`, `placement.TestForwardedRequestIsNotAnsweredByAnotherCluster`, `chaos.TestAddressTakeovers` (`sidelog chaos` without the check: 132 records in the foreign cluster) |
| B3 | `sidelog.TestGroupWhoseNameWasTakenReturnsUnderAnotherName`, `sidelog.TestReturningMajorityOfReplacedGroupTakesNoWrites`, `sidelog.TestDeletedGroupStaysDeletedAfterMetaRecovery`; `placement.TestRevocationReachesMembersThatDoNotReport` (new code, not run without it) |
| B5 | `sidelog.TestNodeThatOthersCannotReachIsNotLive`, `sidelog.TestCopyOfRunningNodeDoesNotDisplaceIt`, `sidelog.TestMovedNodeReturnsAfterAnEmptyNodeTookItsAddress`, `control.TestNewcomerGetsAnAddressOnlyOnceItsHolderIsSilent`, `transport.TestCopyOfRunningStoreIsHeardOnlyOnceTheOriginalStops` |
| B7 | `sidelog.TestManualRecoversFromTheLossOfTwoOfThreeNodes`, `sidelog.TestManualChangesTheNodes`, `sidelog.TestManualRecoversGroups` |
| A founder that missed the creation | `control.TestFounderThatMissedTheCreationGetsAReplicaAfterAMembershipChange` |
