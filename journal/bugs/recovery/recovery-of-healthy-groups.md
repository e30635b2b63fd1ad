# `recover group` replaced groups that could still commit

**Found by** an independent model tester of the operator's tools.

**How it showed.** `recover group --all --accept-data-loss` on three healthy nodes with 30,000 groups gave up to 162 groups a new ID. The
former groups kept acknowledging appends after their logs were copied, and those records were lost.

**Cause.** A voter that did not answer the inventory within 5 s counted as lost. The command caused those timeouts itself: each of its
256 concurrent requests made every node summarize all its replicas. Nothing stopped the former group between the copy and its deletion.

**Fix.**

- Each voter must answer or be in the state `lost`, and so must the store that has taken over its directory. A node that still reports,
  or a replica that still follows a leader, makes the command wait.
- Every answering store is fenced before the copy: it discards the group's Raft messages. Only a current meta leader's answer that the
  attempt has failed removes the fence. The attempt repeats its checks after the fence, and before it commits.
- The inventory asks for one group.

| Rejected option | Reason |
|---|---|
| Only a faster inventory | A pause or a partition gives the same timeout. |
| Take a refused connection for a loss | A firewall refuses connections too, and a restarting node is not lost. |
| Retire the replicas before the copy | A failed attempt would end a group whose nodes may return. |
| A stored fence | It needs a new format. The attempt instead fails if a fence did not last. A store that restarts between that check and the commit can vote again, which matters only if a node that was marked as lost returns at that instant. |

A quorum of nodes that are marked as lost but still run cannot be fenced, because groups commit without the meta group.

**Cost.** `recover group` needs `node mark-lost` first, unless `recover meta` has run or new stores have the addresses. After a failed
attempt the group stays fenced for up to 0.5 s.

**Tests.** `TestRecoverGroupDoesNotTakeSilentNodesForLost` and `TestGroupAcknowledgesNothingDuringItsRecovery` in `cmd/sidelog`.
